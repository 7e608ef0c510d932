# The new route on separate machines

## Questions that one machine cannot answer

One machine of 32 cores is full at about `corvane --scale 2.5`, its 400 nodes share cores, and loopback has no link to fill. [Three copies and one feed](one-feed.md) have run nowhere else.

| Question | The smallest cluster that answers it |
|---|---|
| Does `corvane --scale 10` keep a route p99 of 50 ms on 80 cores? If not, do the leaders' links limit it, so that workers should be fed beside replicas? | 30 machines of 8 cores, each with a journal node and a worker, and seven for the load. A lane spreads once its workers are half busy, the burst adds half, and the machines' tunnels take cores too. Short trials choose the layout, and then three checked runs follow. |
| Do 400 nodes carry `corvane` within 50 ms, with one slow and one failing? | 24 journal nodes of 2 or 4 cores, 376 workers of one core, and the generator, for three checked runs |

Both also show whether [the short grace](fast-failover.md) causes needless elections on real links.

**Both answers are no.** [A later page](where-the-time-goes.md) has the latest runs.

The machines were virtual, with a round trip of 2 ms when idle. Their traffic passes through a tunnel that takes one or two cores of a busy machine.
A good one sent 250 MB/s, and one whose host took a core from it about 120. Every build had [counters](experiments/placements.patch) of frames and bytes by type.

## Ten times the load collapsed, for three reasons

Each cell is one unchecked run of `corvane --scale 10` with five replicas, and gives the worst class's route p99 in seconds. Runs lasted 20 s, and those of the last row 30 s.
Each block had another set of machines, so compare blocks with care.

| Machines and lanes | Build | p99 | A healthy leader's MB/s out |
|---|---|---|---|
| 30 with both roles, 9 lanes | `811417a5` | 26, 31 | 210 to 225 |
| | A beat of 2 ms, and accounts 1 ms apart | 27 | 200 to 235 |
| | Those, and callers in their service's lane | 5.9 | 195 to 255 |
| 39 with both roles, 12 lanes | No couriers, and no feeders | 17 | 160 to 185 |
| | Feeders | 19 | 105 |
| | Feeders and lasting couriers | 25 | 95 to 115 |
| | Those, with the longer beat, spaced accounts and callers | 27 | 70 to 100 |
| 43 journal nodes and 21 workers, 14 lanes | Feeders, couriers and paced repeats | 20, 12 | 75 to 85 |
| The same shape | Also a steadier lead and fewer packets (`7629068a`) | 3.2, 0.33, 0.87 | 75 to 85 |

So no change shortened the waits by itself. The split job has a part in every lane, and one lane that falls behind holds up all its routes. What each change gains by itself shows in the counts.

### A leader sent each byte seven times

A lane took 34 MB/s, so its leader's link was full. [Couriers](one-beat.md#couriers) carried a small share of the bytes, because a pair ended as soon as the courier answered later than its passenger. Under load it always does, as only its link carries entries.

- **A pair now ends only after it has looked poor for 175 ms,** and not while all links queue. If only passengers answer, all pairs end at once.
- **Followers feed the workers,** ahead of the commit and one worker each, in a lane of over 12 MiB/s on separate machines. We call such a lane heavy. A follower feeds only entries of its present term, once it has applied one, so it says nothing that its leader could not have said, and [the fence](fence.md) is unchanged.
  A worker whose copies stand still for 0.3 s gets another feeder.

With two lanes at `--scale 0.1` on one machine, a leader sent 10.5 MB/s, and 4.8 with both changes. On one machine, followers otherwise feed nobody.

The price is half a round trip at each visit to the workers. With `--round-trip 20ms` on an idle machine, in three checked runs each, an unlinked route's median rose from 45 to 54 ms, and a linked one's p99 from 133–136 to 163–164.
Packets for each message fell from 1.01 to 0.83. The choice of feeders ignores distance, so a heavy lane that spans sites pays that price too.

### A handover drew a flood of repeats

While a lead is handed over, the old leader names its successor, and the other replicas still name the old leader. A producer changed its guess at each answer, and each change sent its open offers again.
Healthy leaders so sent 20 to 65 MB/s of crossings for the 7 that they had, all to the two nodes whose links the handover needed. Thirty-one handovers failed in four runs.

Repeats for a guess now back off from 25 to 150 ms, and only a leader's own word draws one at once. The mean leader's offers fell from 19 MB/s to 12 and 7.

### The lead returned to machines that could not carry it

A weak machine looks fit as soon as it follows. So it got the lead back 2 s later, with a backlog, and then kept it because it counted as loaded. In one run the waits had fallen to 1 s, and rose to 12 after such a return.

- A heavy lane's lead returns to the preferred node only after five minutes, or when the lane is light, or when the topology names another.
- A heavy lane's leader must be slow for a second, and not for 0.1 to 0.25 s. That is the price: a sick leader that is not silent stays so much longer.
- Every replica weighs the lane, so that a new leader uses couriers at once.
- Accounts to a heavy lane are 1 ms apart, which took a worker from 3,150 packets a second to 1,800. The answer to another lane's crossings may wait 5 ms for company, which was not counted by itself.

[A lead no longer returns at all](who-leads.md) for that reason. New leaders fell from 28 and 29 in 20 s to 8, 3 and 3 in 30 s.

## What limits it now

- **Cores.** Workers take 76 to 80, and journal nodes 55 to 58. `mix` alone was 37% of one worker's profile. So three copies of the cells nearly use up the 80 that were the aim.
- **The median.** A commit takes about 10 ms through a loaded tunnel, and an unlinked route 22. A linked one takes 60, and the split job's 86 to 101 in the two better runs. The second release had 14, 46 and 69, with two copies, no gate and other machines.
- **The tail.** Each move of a lead still costs 0.3 to 4 s, and the burst makes weak leaders lose theirs.
- **The benchmark's fourth check** had not finished after two minutes, and the run was stopped. [That is fixed](bench.md#the-checks-at-ten-times-the-load).

## Elections on real links

In the three last runs, each of the 14 new leaders followed a request to a slow leader, and none an election for silence. So the short grace caused none in 90 s of 15 lanes.
Leads also moved for slowness in the first seconds of a cluster, before any load. The nodes' logs of the run on 400 machines were not kept.

## 400 nodes

The cluster was healthy within seconds of its founding. After the run, each of its eight lanes had all its copies on three workers, so 352 workers ran no cells.
Only one run was made. The next two stopped at `reprise cluster wait`, which waits for the agents that a finished benchmark leaves behind.

| Seconds of the run | What happened | Worst class's route p99, ms |
|---|---|---|
| 3 to 5 | Calm | 40 to 44 |
| 6 and 7 | A worker becomes 200 ms slow, and stays so | 37, 38 |
| 8 to 10 | The burst | 69, 191, 65 |
| 11 and 12 | A worker of another lane is killed, for 4 s | 39, 47 |
| 13 to 15 | Its copies are replaced, and the outage begins | 132, 199, 80 |
| 16 to 22 | | 35 to 47 |
| 23 to 29 | A third lane's leader is killed, for 4 s | 166 to 273 |

Why the waits stayed long after the leader's death was not traced. Its followers had two cores where it had four, and the workload's replays ran from second 20.

## What lost

[The patch](experiments/placements.patch) has all three. Figures in threes are from checked runs of 8 s, made in turn on an idle machine with 32 cores. The others are single runs on a starved one.

| Design | Measured | Why not |
|---|---|---|
| Workers beside replicas | A leader sent 7.6 MB/s for 10.5, of which 1.4 stayed on its machine. The prototype's pinned workers never let the cluster of 30 machines become healthy. | Any follower can feed a worker, which spares the leader as much, and needs no knowledge of machines. Being beside it would only save the extra hop. A machine's failure would then take a replica and a copy together. |
| Callers in their service's lane | At `--scale 0.1 --round-trip 20ms` on two lanes, the linked p99 was 114, 115 and 113 ms, against 136, 133 and 136: one round trip less. One lane then had four times the other's bytes, where it had twice. At ×10 one trial was much better, and one was not. | A job keeps its lane for life, so one popular service would fill its lane for good. It changes the semantics, and does nothing for the split job, which is the worst class. |
| A split job in few lanes | `split-job` on three lanes with `--round-trip 2ms`. In one lane, the job's p99 was 78, 82 and 91 ms, against 79, 75 and 79. That saved 4% of the bytes, and about one core. | It is no faster, and crossings already take [most of one leader's thread](wide-shapes.md) at the reference load. |

## Second reading

Nothing was found that loses, repeats or reorders an entry, or passes the fence. The fence's model has no follower that feeds. But a follower's feed is one that its leader could have sent, come late, and the model has those.

| Run | What it reached | Result |
|---|---|---|
| 555 fresh seeds, of the half that count every lane as heavy | Followers fed ahead in all, and 245 had a fence within 0.3 s of that | No violation |
| 354 seeds with 1,127 faults aimed at a feeder, its leader or both | In 235, workers that followers fed handed entries back | No violation |
| Three runs of real processes with `--round-trip 10ms --node-faults`, on a build that counts every lane as heavy | A lane's leader was killed in each. One had the race detector, and was overloaded by it. | All six checks passed, and no race showed |

A cluster on loopback has no heavy lane, even with `--round-trip`, so in the tests only the simulator takes this path. The test of a slow worker only gave its body to a helper, and is as strict.

The five minutes before a lead returns have two more costs, found by reading. They begin again whenever the preferred node falls behind. A drain does not wait for them.

- While any lane's lead is away from its preferred node, the cluster moves no lead to even out the load.
- Preferring a zone waits for them too, if the lane's preferred node is already in that zone and its leader is not.
