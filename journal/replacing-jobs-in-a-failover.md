# Replacing most jobs as a leader fails

## Problem

Loads like `rush-hour`, whose jobs are replaced just as a leader fails and while replays run, had a p99 of 0.4 to 3 s. So we wrote [`changeover`](../workloads/other/changeover.json).
A second load, with other shapes and faults, was only timed. Runs are on a quiet machine of 32 cores with `--journals 5 --replicas 5 --node-faults`, unless stated.
Times are in ms, and the cores that the host took are in brackets. A probe kept every measured route, and we matched those with each process's cores, collections and `perf` samples by the quarter second.

## Result

"After" also has [the pacing of bursts](jobs-give-way.md), which was later taken out, and the cheaper benchmark below, which is no gain for users. Builds ran in turn. The first runs "after" went on to the checks, and passed.

| Worst class's route p99 | 00ee13eb | After | Submissions' p99 before; after |
|---|---|---|---|
| `changeover` | 77,003 (12.9), 222 (0.3), and 110 (0.4) an hour earlier | 207 (1.6), 57 (0.7) | 910 to 1,978; 1,791 to 2,537 |
| The second load | 84 (0.0), 137 (0.1), and 136 (0.2) an hour earlier | 62 (0.1), 44 (0.1) | 211 to 1,179; 1,264 to 1,453 |
| `corvane` for 20 s, without faults | 12.6 (0.3), on 15.3 cores | 11.8 (0.3), on 15.9 | |

**So 50 ms is met in one run of four, and submissions wait longer.** In the run of 207, the host took 9 to 12 cores during the first replacement.

## Where the time goes

These are the runs of `changeover` with 222 and 57.

| | Before | After |
|---|---|---|
| The limit: the median route of a calm `corvane` that crosses no part, which has the same hops and syncs | 3.6 | 3.6 |
| A route's p50; p90; p99; the longest | 11.4; 37; 175; 697 | 10.9; 24; 55; 159 |
| Waiting for the beat, p50; p99 | 1.0; 5.6 | 0.9; 4.1 |
| On disk: a write to the log | 0.6; 5.6 | 0.6; 4.6 |
| Sending to the replicas and back, with that write: a commit | 3.8; 37 | 3.3; 15 |
| Beside it, sending to the copies, computing, and back: a vouch | 3.3; 25 | 3.1; 15 |
| Sending the reply: the relay | 0.1; 1.9 | 0.1; 1.5 |
| A gateway's request, until it is saved | 9.2; 1,573 | 7.7; 41 |
| Cores computing: journal nodes; workers; the benchmark | 9.3; 8.2; 5.4 | 9.7; 8.1; 4.0 |
| Idle cores: the mean; the fewest in the six slowest quarter seconds | 8; 6 | 9; 5 |
| Routes over 50 ms; the share of those that began in the four seconds of the replacements | 6.2%; 80% | 1.4%; 87% |

The stages [overlap](stage-times.md#limits). The rest of a median route, about 6 ms, is the hops to and from its sender, the proxies, and waits for a core; it was not measured apart.

**The last were last for lack of cores.** In nearly all of the slowest quarter seconds, 4 or more were still idle, so the machine gives about 27. The steady load takes 22, and a replacement the rest.
Nearly every slow quarter second also has a collection: a worker's lasts 60 to 170 ms, and that worker then takes 5 cores for its usual 3.

## Wrong guesses

These are from 16 shared cores at half to three quarters of the load.

| Suspect | Measured |
|---|---|
| Replays | One takes 3 ms of a core, and 600 took 0.1 cores. |
| The election in the control lane | 9 ms from the closed connections to a leader. Devices' routes do not notice. |
| The election in a data lane, with `--strike-lane 1` | Routes go on 65 ms after a kill and 100 after a cut. That is under half a percent of a run's, so elections were left alone. |
| A second cause of [late replies](bugs/late-replies-never-caught-up.md) | Not seen again. With three times that load's messages, the worst second after the fault had 0.7 s on six cores and 1.8 s on three, and both recovered. |

## Changed for users

| Cause | Change | By itself | Cost |
|---|---|---|---|
| A journal node of a local cluster had 6 threads on 32 cores, and one that led and took the submissions ran out. | It gets 12. | With 14: `changeover` 110 to 71, the second load 136 to 76, `rush-hour` 440 to 115, one run each. Once the benchmark was cheaper, a short run had 66 with either. | Up to 0.5 cores when calm |
| A restarted gateway is sent a minute of replies. The relay packed up to 16 MB of them anew in one turn, and every route stopped for 60 to 140 ms. | A burst has 1,024 batches, and those with only small payloads go as they are. | On 16 cores, the longest route at the return fell from 68 to 25. | A round trip for each 1,024 batches |
| A gateway that was cut off asks others for the jobs' changes. They measured all in one turn, and their clients waited 50 to 80 ms. | It gets 512 jobs every 2 ms. | Not timed alone. No return is among the slowest quarter seconds now. | |
| A checkpoint came every 9 s, and took routes to 55. The rule for early ones saw almost no state in these jobs, and left out the grid's. | Each cell counts 512 bytes more. | One checkpoint in a run, for three | The debugger and a restarted node go back up to 30 s, as in any large grid. |
| All five hosts of the grid saved at full speed, beside the workers. | For the first second, a host rests three times as long as each step took. | Not timed alone | A checkpoint takes up to 0.75 s longer. |
| Go begins a collection with as little as 5% of the room left. In a burst, routes' goroutines then had to mark, and we saw a data lane's leader replaced during one. | A busy process begins with a fifth left. | One pair on 16 cores: helping fell from 505 to 387 ms of a core, and the p99 from 35 to 30, which is within the noise. | Up to a quarter more collections out of turn |

## Changed in the benchmark

Its process holds every agent and client, and the proxies. So its own stalls counted at each hop of each route. It offers and measures as before. These are two runs each of `changeover`, cut to 15 s.

| With each change added | Route p99 | p50 | Its cores |
|---|---|---|---|
| As released | 101 (0.3), 94 (0.5) | 12.8, 11.7 | 5.2 |
| 1 GB of room for its garbage, not 192 MB | 64 (0.3), 66 (0.1) | 12.3, 10.2 | 5.2 |
| Four threads pass on the traffic that no fault touches, with `epoll` | 72 (0.2), 66 (0.3) | 10.1, 10.2 | 4.5 |
| 12 threads while the load lasts, not 32 | 51 (0.1), 53 (0.1) | 8.4, 8.3 | 4.2 |

**So much of the gain in the first table is the benchmark's.** The room was [once rejected](at-the-limits.md#the-go-client-collapsed-first) for that reason. It is now taken, since real links do not stop while a client collects.

## Rejected

Each was added to the third row above.

| Option | Route p99 | Why not |
|---|---|---|
| Twice the room for the nodes' garbage | 57 (0.0), 64 (0.2) | 5.5 GB more, and workers still collected during the replacement |
| Kernel time slices of 0.3 ms | 101 (0.9), 59 (0.0) | No gain shown |
| All processes in one session, so that Linux shares cores by thread | 50 (0.2), 76 (0.9) | No gain shown, and a cluster would get less of a busy machine |

## What stands in the way

- The replacement itself. In a profile of one, workers took over a third of the cores, five grids 7%, the first touch of new memory 4%, and collections 3%.
- The periodic checkpoint, which has a second of 40 to 107 ms.
- A client whose node is cut off. Its routes took up to 130 ms, and up to 310 if that node led the data lane. That was not traced.
