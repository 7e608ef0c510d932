# Where the time goes at full size

The customer has 400 machines, and this release had [only run on 55](four-hundred-machines.md). Tuning should start from the full size, so these runs came before it. [The last section](#after-the-work-on-hard-cases) has the latest.

| Question | The smallest cluster that answers it |
|---|---|
| How far is a route from its floor on 400 machines, calm and while one is slow and two die? Which stage makes the tail, on which machine, and why? Do the idle machines cost anything? | The generator, 14 journal nodes of four cores, and 386 workers of one. No smaller one has the idle machines' connections and reports. |
| What gives way first at ten times the load? | About 60 machines of eight cores, since one machine of 32 is full at 2.5 times |
| Does it shorten routes if leads avoid machines whose hosts take their time? One machine has one host, so no rehearsal can show that. | The working part of the 400: the generator, 14 journal nodes and 27 workers |
| Does [the work on one machine's hard cases](where-short-jobs-wait.md) gain or cost anything on 400, or at ten times the load? Its leaders do less, and a returning node gets its news in turns, which real links might punish. | The first two clusters again, with `00ee13eb` in turn |

## Method

`reprise bench-machine workloads/corvane.json --replicas 5 --floor` ran on virtual machines, with `scripts/bench-watch` beside it. [machine_time.py](experiments/machine_time.py) sums up what that records.
The machines' traffic passes through tunnels that use their own cores, an idle round trip takes 2 ms, and their processors differ by up to a factor of two.

The main job is a stream of requests, so its time is a route's, in the slowest class. Nearly all of those routes call a job in another lane.
**The limit is [the floor](floor.md):** a bare chain with the route's hops, quorums and syncs, timed on the same machines once the nodes have stopped. It is also timed beside the load, where it shares the tunnels' queues.

In a run with faults, one worker sends everything 200 ms late from about second 10 on. A worker of another lane is killed near second 30, and a third lane's leader near second 47, each for 4 s.

## The table

The build is `9a606e6c`. Every run passed all six checks, and lost no reply. Times are in ms.

| | 400, calm | 400, faults | 400, faults | 400, faults | 400, twice the load | 57, ten times the load |
|---|---|---|---|---|---|---|
| Seconds of load | 120 | 60 | 60 | 60 | 45 | 30 |
| **Route: median; p99** | **35; 144** | **27; 85** | **29; 92** | **45; 189** | **48; 415** | **224; 938** |
| The longest route | 493 | 370 | 270 | 396 | 1,367 | 1,610 |
| **The limit: median; p99** | **13; 31** | **14; 61** | **15; 56** | **17; 58** | **15; 46** | **27; 103** |
| The route over the limit | 2.6; 4.7 | 1.9; 1.4 | 1.9; 1.6 | 2.7; 3.3 | 3.3; 9.1 | 8.3; 9.1 |
| The floor beside the load | 22; 73 | 18; 50 | 20; 70 | 34; 123 | 22; 51 | 57; 191 |
| *Stages: median; p90; p99* | | | | | | |
| Waiting for the beat | 1.7; 2.3; 4.1 | 1.7; 2.3; 3.3 | 1.7; 2.3; 3.3 | 1.5; 2.3; 4.1 | 1.7; 2.3; 4.6 | 2.3; 3.6; 5.6 |
| A write and its sync | 0.7; 2.6; 14 | 0.6; 1.8; 5.6 | 0.6; 1.9; 6.1 | 0.8; 3.1; 13 | 0.7; 2.6; 7.7 | 1.7; 4.6; 14 |
| A commit, with that write | 6.7; 14; 33 | 4.6; 8.2; 15 | 5.1; 10; 21 | 7.7; 16; 33 | 7.2; 13; 27 | 10; 21; 66 |
| A copy's outputs, meanwhile | 4.1; 9.2; 27 | 3.6; 7.7; 131 | 3.8; 9.2; 41 | 4.6; 11; 213 | 5.6; 14; 98 | 8.2; 23; 131 |
| *Shares of the cores, in %: computing; system calls; the network and the rest; stolen by the host; idle* | | | | | | |
| Journal nodes | 11; 8; 23; 23; 35 | 11; 7; 27; 9; 46 | 11; 7; 26; 11; 43 | 11; 8; 24; 22; 36 | 14; 9; 27; 11; 39 | 10; 8; 16; 14; 50 |
| Workers that run copies | 32; 3; 15; 5; 44 | 29; 3; 14; 7; 47 | 30; 3; 14; 7; 46 | 28; 3; 13; 8; 48 | 41; 4; 14; 8; 33 | 35; 4; 4; 14; 42 |
| How many workers those are | 24 | 26 | 26 | 25 | 33 | 21 |
| Time in which a journal node's disk was busy, % | 54 | 46 | 46 | 54 | 46 | 58 |
| Cores that the nodes used | 23 | 23 | 23 | 23 | 32 | 107 |
| Cores that hosts took | 23 | 15 | 17 | 27 | 19 | 61 |

The shares are of the whole run, since machines serve many routes at once, and cannot be split at a route's p90. "The network and the rest" is all outside the nodes: mostly tunnels and interrupts, and also the floor's stations.

The run has three other phases. Half of the 400 nodes had started 0.1 s after the first, 90% after 0.2 s, and the last after 0.5 s. The cluster served 4 to 5 s later. The first 3,305 jobs and their checkpoint took 3 to 4 s, and the whole grid replayed at 2.7 to 3.9 times real time on the generator's eight cores.

## What a typical route waits for

It visits three lanes in a row. In the better runs, each visit takes 1.7 ms for the beat and about 5 for the commit, which leaves 7 ms of the 27 for four hops between agent and leaders.
Computing hides behind the commit: a copy's outputs arrive 1 to 3 ms before it. The sync is 0.6 ms of those 5. **So a typical route mostly waits for the network,** on machines that are a third to a half idle.

Of the 13 ms above the limit, 5 are the beats, 3 to 4 are queues in the tunnels that the bare chain meets too, and the rest is the nodes' own work and queues.

## Why the last ones were last

| Cause | Evidence |
|---|---|
| A leader whose host takes its cores | In the median second, the leader with the longest commit had lost 40, 11, 21 and 34% of its time in the first four runs, where the median journal node had lost 12, 3, 5 and 16%. One lead stayed for over a minute on a machine that lost up to half, and leads moved onto such machines for their room. |
| Two slow copies of three | A worker that lost 52% of its only core kept its copies for a whole run, beside 360 idle ones. Its lane's outputs took 100 to 500 ms in most seconds, so any hiccup of a second copy reached the routes. |
| The late worker | Its copies took 15 to 17 s to leave, where simulated time had 2. Two causes are fixed: [the choice of a spare](bugs/a-late-worker-kept-copies-beside-idle-ones.md), and [an excuse that was too wide](bugs/a-later-worker-was-never-late.md). Catching up probably takes the rest. |
| The deaths | Little. The worst second near a worker's or a leader's death had 92 to 370 ms, and calm seconds of the same runs had up to 150. |
| At twice the load, workers of one core | They were two thirds busy or stolen, and the lanes spread to only 33 of 386. [Spreading under load](spreading-under-load.md) is slow, and new copies were called slow five times. |
| At ten times the load, two workers and a leader that lost half their time | The job that is split over all lanes waits for the worst of them. The leader's commits took 100 to 360 ms for nine seconds. |

The idle machines are no cause. Each idle worker used 0.01 of a core, which makes 4 of the 23. All nodes together had 35 to 39 GB resident.

## Leads that avoid crowded hosts: tried, and not kept

A replica's standing is the time of its quickest commits, and those fall between a host's stalls. A leader's backlog also excuses it, though stalls make one too. So [the rule for leads](who-leads.md) hardly sees stolen time.
[The patch](experiments/stolen-leads.patch) has each node report the share that it lost in the last eight seconds, and counts 20 ms of delay for a share of 1, which load does not excuse. Run `buf generate` after applying it.

It ran in turn with the build before it, on 42 machines for 50 s, without faults. All runs passed all checks.

| | Without | With |
|---|---|---|
| The share stolen from the worst leader, in the mean second, % | 22, 36, 22, 25 | 20, 14, 15, 18 |
| A commit's p99, ms | 23, 37, 18, 18 | 15, 18, 12, 18 |
| Moves of a lead, from the founding to the end | 11, 9, 5, 11 | 19, 16, 12, 13 |
| **The worst class's route p99, ms** | **99, 205, 77, 78** | **317, 117, 176, 123** |
| The share stolen from the generator, % | 6, 22, 28, 20 | 59, 52, 42, 27 |
| The median second's p99, where the generator lost 10 to 30%; 30 to 50% | 68; 72 | 57; 84 |

It does what it was meant to, and no gain reached the routes. The generator's own host spoiled the comparison, and there is no clear gain at equal spoiling either.

A first form had stolen time as a reason of its own, and a memory of four seconds. In its one run at ten times the load, the route's median was 73 and its p99 164 ms, on 106 cores, over a limit of 23 and 77. That is far better than the table's run, but hosts also took a quarter less, and only one worker was badly hit.
It moved leads 45 times where the other run had 23, and **its first checkpoint of all lanes took about 95 s, where the other's took at most 15.** That was not traced. We guess that each move made some shard skip the checkpoint that was under way.

So the patch has a likely cost and an unproven gain. It deserves another trial where the generator has a host to itself.

## What stands in the way

| Of | Obstacle | Measured |
|---|---|---|
| 50 ms on 400 machines | These machines. A bare chain's p99 was over 50 in all three runs with faults, with every node stopped. | The limit's row |
| Twice the limit, at the median | It is met in two runs of four. The rest is three beats and the tunnels' queues, and [a shorter beat costs packets](who-leads.md#the-beat-which-stayed-at-first), which are what those queue. | The network takes more of a journal machine than the node does. |
| Twice the limit, at the p99 | It is met in two runs of four. Nothing hides a leader's pause, and a lane has only one spare copy. A fourth copy on idle machines, or moving copies by their tail and not their best time, is untried. | The causes above |
| More load on small workers | A lane spreads only once its copies take half a core, by when such a worker is two thirds full. Each new worker then costs its leader a feed. More lanes would serve better than wider ones, but a job cannot change its lane. | Twice the load |
| 100 cores at ten times the load | Three copies of the cells | Workers used 65 of the 107. |

## After the work on hard cases

That work was done on one machine: [short jobs](where-short-jobs-wait.md), [their failover](replacing-jobs-in-a-failover.md) and [a giant job](where-a-giant-job-waits.md). Nothing was tuned for separate machines.
The build is `a4791995`, in turn with `00ee13eb`. Times are in ms. Every run passed all six checks and lost no reply, but for one that was stopped before them.

### 400 machines again

From about second 20 of 60, a worker with copies sends 200 ms late. Another, and a lane's leader, are killed at seconds 39 to 52, but for one leader at 30.

| | `a4791995` | `00ee13eb` |
|---|---|---|
| **The route's p99** | **76, 69, 68** | **64, 209, 104** |
| Its median, in that class | 29, 27, 26 | 29, 9, 25 |
| The longest route | 182, 202, 192 | 148, 659, 385 |
| **The limit: median; p99** | **14; 29, 14; 28, 13; 25** | **10; 83, 14; 47, 13; 36** |
| The p99 over the limit's | 2.6, 2.5, 2.7 | 0.8, 4.4, 2.9 |
| The floor's p99 beside the load | 37, 37, 32 | 85, 66, 81 |
| Cores: the nodes'; stolen | 23; 10, 23; 12, 23; 10 | 24; 10, 24; 12, 25; 11 |
| The beat: median; p90; p99 | 1.7; 2.1; 3.1 to 3.3 | |
| A write and its sync | 0.6 to 0.7; 1.8 to 2.1; 6.7 to 7.7 | |
| A commit | 5.1 to 5.6; 8 to 10; 14 to 18 | |
| A copy's outputs | 3.3 to 3.6; 5.6 to 6.7; 13 to 18 | |
| Journal nodes, in %: computing; system calls; the network and the rest; stolen; idle | 11; 7; 28; 9; 44 | |
| The 25 to 27 busy workers | 27; 3; 13; 3; 55 | |

**Twice the limit is missed, by a quarter.** The typical route is as before: three beats and three commits, on machines whose tunnels take more than their nodes. A calm second's p99 is about 50 to 60, which is twice the limit already.
The last routes fell in about ten seconds of 80 to 156 ms, of which the deaths explain under half. In each run, some journal machine lost about 40% of its time to its host.

**The limit is itself a poor measure,** as its p99 went from 25 to 83 on the same machines within 15 minutes. So these runs show no gain or loss with certainty.

**Our mistake.** A first set of six runs named its victims as `worker-1` and `worker-5`, and among 386 workers those mostly had no copies. With in effect only a leader's death, it gave 113, 82 and 95 against 106, 73 and 81, over limits of 26 to 54. Choose victims from the run's `cluster.json`.

### Ten times the load again

There were 29 journal nodes, 21 workers, six sites and the generator, all of eight cores, for 30 s without faults. By default `00ee13eb` founds nine lanes there, and `a4791995` seven.

| | `a4791995`, 7 lanes | `a4791995`, 9 lanes | `00ee13eb`, 9 lanes |
|---|---|---|---|
| **The route's p99** | **3,930; 7,430** | **7,140** | **211; 7,430 (unchecked); 6,930** |
| Its median | 436; 156 | 160 | 71; 656; 76 |
| **The limit's p99** | **75; 147** | **84** | **114; not timed; 101** |
| A commit: median; p90; p99 | 11; 25; 524, and 9; 18; 393 | 9; 20; 655 | |
| Journal nodes, in %, as above | 11; 7; 15; 9; 56 | 11; 7; 16; 12; 53 | |
| Workers | 37; 4; 4; 5; 48 | 36; 3; 4; 5; 51 | |
| Cores: the nodes'; stolen | 111; 35, and 110; 31 | 104; 36 | 107; 26, and 109; 29 |

**This is where it breaks.** In five runs of six, in both builds, routes fell 5 to 9 s behind, mostly from the load's first seconds, and took about 15 s to catch up. After that, most seconds' p99 was 80 to 300.

In the three runs that have each second's peaks, one or two leaders then took 0.4 to 1.4 s for a commit, while their machines were a quarter to a half idle and no sync took over 0.3 s. The lead moved, and the next leader was as slow.
Those leaders had mostly lost under 15% to their hosts, though one had lost a third. So we take them to have waited for their links: a lane takes 30 to 40 MB/s, the nodes send 2.7 GB/s in all, and [a tunnel carries 120 to 250 MB/s](separate-machines.md). A lane that has once fallen behind has little room to gain.
The links' queues were not measured, and what starts it was not traced. In each of those three, some journal machine lost over half its time.

**A wrong guess.** After three runs it looked like a regression, and then like the two missing lanes. The release's second run ended the first, and a run with nine lanes the second.

## What the fixes at the limits cost

The calm reference load (`corvane`, five journal nodes, 12 s) ran three times on each commit, in turn, on an idle machine of 32 cores. Its route p99 was 11.4, 11.5 and 12.2 ms at 126d1cfa, and 12.5, 11.5 and 12.5 ms at d04e8989, before them. The system took 15.6 to 15.9 cores, against 15.9 to 16.5. All checks passed. So they cost nothing that shows there. The hard cases were not timed again.
