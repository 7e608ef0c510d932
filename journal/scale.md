# Scaling out

The aim: ten times `corvane.json` (3M messages/s) with a route p99 of 50 ms, and Corvane's own load on 400 nodes.
[The measurements](measurements.md#performance-on-separate-machines) have the full runs and the hardware. This is how they were reached.

The machines were 8-core virtual machines whose traffic goes through a user-space tunnel: an idle round trip is 2 ms, a loaded one 3 to 5.
An early trial had put a small frame at 25 to 95 µs of CPU there, and a link at 250 MB/s. Some machines lost up to 40% of their time to their host.

Trials marked *short* ran 15 or 20 s without the checks, in a build that timed offers, commits, syncs and seals. A short run squeezes the burst and the
outage into few seconds, so its overall p99 is the outage's. "Quiet seconds" is the p99 of the worst class in seconds without either.
Each trial ran once, so small differences mean nothing.

## Attempts

| # | Load | Change | `loop` p50 | `wide` p50 | Quiet seconds | Route p99 |
|---|---|---|---|---|---|---|
| 1 | ×3, 20 s, checked | None: 3 lanes on 6 journal nodes, 5 workers | 83 | 135 | 150–300 | 491 |
| 2 | ×3, short | Journal in memory, only to test the disk | 79 | 128 | 165–380 | 662 |
| 3 | ×3, short | Journal on the machine's own disk, not a loop device | 78 | 120 | 145–305 | 458 |
| 4 | ×1, short | None: 1 lane on 3 journal nodes | 54 | 20 | 65–90 | 139 |
| 5 | ×1, short | Offers and entries paced by time; a node for each replica | 27 | 12 | 34–48 | 122 |
| 6 | ×3, short | The same, on 12 journal nodes | 29 | 39 | 47–58 | 183 |
| 7 | ×10, short | 8 lanes, 27 journal nodes, 24 workers; 64 submissions an epoch; smaller parts | 77 | 163 | 155–430 | 2,296 |
| 8 | ×10, short | Providers on six machines; job changes through a tree; 1 ms between offers | 62 | 139 | 150–430 | 1,453 |
| 9 | ×10, short | 2.7 ms between offers; leaders on machines that lose little time | 39 | 63 | 77–100 | 343 |
| 10 | ×10, short | Compressed markers; agents and clients do not wait for one recent epoch | 40 | 70 | 75–105 | 293 |

All in milliseconds.

### The disk was not the cause (1 to 3)

An append with a sync took 1.4 ms for 4 KiB and 6 ms for 1 MiB, against 0.2 and 0.8 ms over blocks already written. That looked like the answer, and
suggested filling segments in advance. With the journal in memory nothing improved, so that was never built.

### A window of messages in flight is a queue (4 to 6)

A producer kept three offers in flight and a leader two entries. On one machine they return within a millisecond. Across machines, each input waited
for a share of the round trip twice in every lane that it passed, and a linked `loop` passes three. Now an offer or entry also leaves once a gap has passed since the last.
Trial 5 changed the placement too: a leader sends its lane's bytes three times, so a node that held three lanes was near the limit of its link.

The price is frames. At ×3 the system went from 24.5 to 32.9 cores. With 30 producers at 1 ms, a leader's commit took 11 to 16 ms (8), and with 2 ms or more, 4 to 5 (7, 9).
So the gap is 0.3 ms for each lane, and at least 1 ms. A trial with 1.8 ms between offers and 1.5 ms between entries had commits of 6 to 10 ms.

### The generator's link (7)

×10 is 149 MB/s of inputs, and 224 MB/s in the burst. From one machine, an agent's offer took 20 to 30 ms while a worker's took 10. Providers now run on
machines of their own (`--sites`), as real ones would. Several independent benchmarks at a fraction of the scale would have been simpler, but
that is another workload: no single wide job, and no outage that comes all at once.

### Every gateway heard of every job from every grid host (7)

In the outage, the control leader spent 3.2 of 5 s encoding messages, its commits took 143 ms, and markers were 700 ms late in some lanes. Each of three grid hosts sent every
changed job to all 27 gateways. Now they tell five, and the rest form a tree. Telling only gateways that have clients was the alternative, but a client that
fails over would then find a gateway that knows none of its jobs.

### Starts carry their program (7, 10)

An outage at ×10 terminates thousands of jobs, and each replacement's start holds about 15 KB of program. The leader used to admit 512 requests an epoch. It now admits 64,
which caps submissions and finishes together at 6,400 a second. With 24, ending 33,000 jobs outlasted the trial. Markers are also compressed between the grid host and the lane.
Journaling a program once for each lane would remove the cost, but a job's replay could no longer read only its own inputs.

### One recent epoch held up a whole stream (10)

An input waits at its lane for the epoch that caused it, and so does everything behind it from the same sender. An agent hears from the fastest grid host and a lane
needs two, so one fresh window held up all of an agent's results for 100 to 260 ms. The agent now keeps back only that window, until an acknowledgement shows that the lane is there.
The Go client had stamped every message with the epoch of its latest submission, though the gateway already adds the start of the job concerned.
Together these took the p99 of `stream` from 189 to 51 ms, of `sweep` from 201 to 73 and of `pipeline` from 175 to 80.

Lanes still drifted 20 to 60 ms apart in the outage, which holds up crossings. One cause was visible in the code: an actor's first eight peers were written to at the end of its turn and the rest at once,
and the grid's turn can last 200 ms. The grid host is now `actor.Lengthy`. That change was not measured alone.

## What was left after the first round

A route pays for each lane that it passes: a hop to the leader, a commit, and a hop to the worker. That is 9 to 10 ms at ×1 on this network and 15 at ×10. A linked `loop` passes three lanes.
A split `wide` job passes four: its result goes to the part that holds the window, then to the entry, then out and on. So at ×10 its median is already over 50 ms.
Shorter gaps make it worse, as above. It needs either a faster network or one commit fewer on the route: results addressed to the entry's part, or crossings inside a job that are not stamped.

The second limit is the grid, one thread on each control replica. At ×10 a seal takes 2 to 3 ms of the epoch's 10, and the outage's takes 200 to 300 ms.

## A second round

[commit-path](commit-path.md) took a hop from each lane on a route, [starts](short-starts.md) lost their programs, results now go straight to their part, and the grid's outage takes a quarter of the time.
The first run after most of that had a linked p99 of 80 ms, where it had been 279. These trials were ×10 for 40 s, unchecked, one run each, on 12 lanes with a 4-core machine for each replica and 16 workers:

| Variant | `loop` p50 | p99 | `wide` p50 | p99 |
|---|---|---|---|---|
| Default: offers 3 ms apart | 23.6 | 54 | 32 | 98 |
| Offers 1.4 ms apart | 26.1 | 91 | 39 | 143 |
| Offers 1.9 ms apart, less work for each thread, and `GOGC=400` | 25.3 | 91 | 37 | 113 |
| A quarter fewer threads than cores, to leave room for the tunnel | 25.8 | 58 | 34 | 78 |

We expected shorter gaps to shorten the median. They lengthened it, since the tunnel's delay grows with the packets that it carries.
We also blamed the collector for single turns of 30 to 150 ms on the workers. With less collection those turns were about as long, and the p99 was no better. In most runs the waits fell
over the first 20 s, to 35 to 50 ms a second in the first, so the likelier cause is the first touch of fresh memory, which is slow on these machines.

`wide` waits for the slowest of 16 branches, so each of its two crossings meets the worst lane of that moment. One leader on a machine that loses time to
its host is enough: such a leader committed in 7 ms (p99 17) where others took 2 (4). That is far below the 50 ms at which followers take over.

The checked runs that followed are in [the measurements](measurements.md#performance-on-separate-machines). Two things went against us. At ×1, the p99 was 39 to 52 ms where the first round had 30 to 36. The machines had
half the cores and a slower network, but the new paces of agents and the relay also cost more there than on one machine, and we did not separate the two. And ×10 on 14 lanes was no better than the trial on 12.
We again set time limits too short for the checks, and lost the verdicts of both ×10 runs and both ×3 runs, though this time not their waits.

## Work for each node

`TestWorkOfANodeUpToAThousand` grows lanes, journal nodes, workers and jobs together, and counts what each node sends and receives. The guess was that the
control leader's roster would be what grows. It does, but at one message a second for each worker it is the smaller part: most is the markers and reports of each lane.

400 workers on one busy 32-core machine (×0.1, 13 lanes, 10 s) passed every check at a p99 of 330 ms, with 12.3 cores and 17 GB.

## Full runs

Before the changes of trials 8 to 10, ×1 for 120 s gave a p99 of 37 ms on 6 journal nodes, 73 ms on 3, and 80 ms with two lanes on 9. All passed their checks.
These ran on different machines, whose lost time was not yet being watched, so they show mostly how much the machines matter.

Three runs at ×10 for the full 120 s offered all their load. Each then took 14 to 17 minutes to replay on one machine, and a 25-minute limit in the launch script
ended two of them while they were checking logs. The benchmark reports nothing until it has checked everything, so their waits are lost. The third had not finished checking when the machines were released.

At ×15 on the same 8 lanes, followers kept taking over from leaders whose delay had reached 60 to 230 ms. The load moved with the lead, so that helped nothing.
The rule now [tells a loaded leader from a sick one](leadership.md#loaded-leaders), which has been tried only in simulation.

The one ×10 run that finished its checks lasted 20 s, on 20 workers. It was twice as slow as trial 10. Other checks were running on its machines, and the network had meanwhile
grown to 432 of them. Which of these mattered is not known.

## The first release

Commit `a45389a`, with three replicas, journal nodes of 4 cores and workers of 8 (1 in the 400-node runs).

### Growing load

Waits are in milliseconds. Where a row says *unfinished*, the run was stopped while its checks were under way, so its rate is the one offered, its answers are unconfirmed,
and its waits leave out inputs that got no reply (0.05% of the samples at ×10; a terminated job gives none).

| Scale | Lanes, journal nodes, workers, sites | Length | Messages/s | Route p99 | Longest stall | Cores | Cores for 1M messages/s | Checks |
|---|---|---|---|---|---|---|---|---|
| ×1, three runs | 1, 6, 3, 0 | 50 s | 301,000 | 39, 42, 52 | 71 to 122 | 9.3 to 10.7 | 31 to 35 | Passed |
| ×3, two runs | 3, 12, 6, 2 | 50 s | 908,000 | 59, 117 | 128, 257 | 26 | 29 | Unfinished |
| ×10 | 14, 45, 21, 7 | 120 s | 3,026,000 | 92 | 362 | 97 | 32 | Unfinished |
| ×10 | The same | 24 s | 3,026,000 | 175 | 364 | 98 | 32 | Unfinished |
| ×15 | 16, 51, 24, 7 | 20 s | 4,401,000 of 4,539,000 offered | 262 | 872 | 127 | 29 | Passed |

The ×1 and ×3 runs took place at the same time, on different machines. A short run gives a larger share to the recovery from the outage,
and to the first seconds, in which fresh memory is slow. No higher scale was tried.

| Route p50 and p99 | Lanes passed | ×1 (middle run) | ×10 (120 s) | ×15 |
|---|---|---|---|---|
| `loop` | 3 | 26, 42 | 30, 72 | 49, 262 |
| `sweep` | 1 | 11, 20 | 12, 37 | 19, 168 |
| `stream` | 1 | 11, 20 | 12, 34 | 19, 100 |
| `pipeline` | 1 | 11, 20 | 12, 37 | 19, 140 |
| `wide` | 1 at ×1, else 3 | 11, 19 | 41, 92 | 77, 228 |

| | ×1 | ×15 |
|---|---|---|
| Share of messages that are stamped | 8% | 27% |
| Journal, one replica of every lane | 26 MB/s, or 2.2 TB a day | 534 MB/s, or 46 TB a day |

### 400 nodes

`corvane.json` for 40 s on 12 lanes, 26 journal nodes and 374 workers, each on its own machine. The replay ran on 7 other machines (`--sites 7`).
Each row is one run, and each passed all six checks.

| Faults | Route p50 of `loop` | p99 of `loop` | p99 of the other classes | Longest stall | Cores |
|---|---|---|---|---|---|
| None | 26 | 55 | 24 to 43 | 138 | 54 |
| One worker has 200 ms added to all that it sends. Another, then a data lane's leader, then the control lane's, is killed for 5 s (`--outside-faults`) | 31 | 96 | 34 to 49 | 210 | 51 |

The second run's p99 was 77 ms or more in every second, so the kills do not explain it. Whether the slow worker does, or a slow machine, is not known.

## With a copy that runs ahead

Medians fell, and tails at ×10 and above grew. [The measurements](measurements.md#performance-on-separate-machines) have the checked runs. These had five replicas and 48 journal nodes, and were
unchecked. Runs in one row shared machines; the sets of machines differ a great deal. Cells give the p99 of `loop` and of `wide`, in ms.

| Load | The first release | New | New, with no voluntary moves of a lead |
|---|---|---|---|
| ×10, 15 lanes, 25 s, forwarding | 69, 88 | 463, 2,319; 143, 164; 176, 3,891 | 160, 96 |
| ×10, 15 lanes, 60 s (the last, 40 s) | 73, 94 | 215, 383 | 108, 166 |
| ×20, 23 lanes, 25 s (the middle, 40 s), slow machines | 1,978, 2,121 | 56,000, 57,000 | 23,100, 12,600 |
| ×20, 23 lanes, 20 s, better machines | | 1,654, 12,099 | |

What the traces showed, and what came of it:

- Clients' messages waited over a second behind the look-up of a new job, and submissions behind the catalog's saves. Both were new, and are fixed.
- The `wide` job fell seconds behind while its workers had cores to spare. Ceilings asked for by a copy that was catching up are the likely cause, and such a copy now asks for none.
- Each refusal had a producer send its whole window again: agents sent 124 MB/s for 50 MB/s of results. Repeats now start at 512 KiB, and grow as the leader saves them.
- Leads move during stalls that would pass by themselves, and at this scale a move costs hundreds of milliseconds. Not fixed.
- Each worker sends a checkpoint's packs to every replica within about 5 s, at 57 MB/s. The first release took 15 s. Most leads moved just after the cluster began, about when it took its first checkpoint. Not fixed.
- At ×20 the grid's thread is 40% busy in calm, and saturates in a burst. Once it is 1.6 s behind, every gateway watches every grid host, one of which then sent 137 MB/s of updates. See [grid](grid.md#twenty-and-thirty-three-times) and [gateway](gateway.md#who-tells-a-gateway-of-jobs) for what came of that.
