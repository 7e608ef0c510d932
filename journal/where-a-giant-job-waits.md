# Where a giant job waits

The run is `reprise bench workloads/one-giant.json --journals 5 --replicas 5 --node-faults`, on a quiet machine of 32 virtual cores. Its time is the wide class's route, whose target is a p99 of 50 ms.
[A probe](experiments/giant-probe.patch) timed each actor's turns and each stage, every half second. Times are in ms.

## The limit

| Counted | |
|---|---|
| The workload's own rounds: about 320,000 messages a second, most of 450 rounds of 4 ns, in three copies | 1.5 cores, and 2.9 in the burst |
| All that the cells need when warm, at about 1 µs more for each message | 2.5 cores, and 4.7 in the burst |
| A wide route's own work, which is on one thread until it scatters | Under 0.1 ms |
| Its hops: to the leader, five visits to the workers, a commit, and back | A median of 2.4 and a p99 of 3.3, by [the floor](floor.md) with the nodes stopped. That is a lower bound, and comes out nearly the same for the classes with fewer visits. |

## Before and after

Three runs of `00ee13eb` and of `bf3b96ed` with the probe, in turn. Only the last went on to the checks, and passed all six. Cores that the host took are in brackets.
The later build also has cheaper proxies and other changes to the generator, which take 1.2 cores less and are no gain for users. They were not timed apart.

| | `00ee13eb` | `bf3b96ed` |
|---|---|---|
| **The wide class's p99** | **689 (0.7), 173 (0.1), 158 (0.1)** | **116 (0.1), 90 (0.1), 169 (0.3)** |
| Its median | 53, 30, 29 | 25, 21, 25 |
| The loops' p99 | 506, 102, 99 | 66, 55, 104 |
| The worst second of the burst, in which a worker is slow | 815, 237, 185 | 142, 100, 189 |
| Of the six seconds after a killed worker's return, those over 50 ms | 6, 6, 6 | 3, 3, 5 |
| The worst of those | 140, 105, 102 | 68, 111, 209 |
| Peak memory, GB | 11.5, 10.1, 10.7 | 9.4, 9.2, 9.2 |
| A variant with other numbers, not tuned to: median; p99, in one unchecked run | 31; 102 | 18; 75 |

**The target is missed by a factor of two to three, and the worst run is no better than the release's.** The next table has one earlier run of `a990bce6`, whose p99 was 169, and the middle run of `bf3b96ed`, whose p99 was 116.

| | Calm, before | After | The burst, before | After | The worker's return, before | After |
|---|---|---|---|---|---|---|
| Busy cores, of 32 | 20 | 18 | 23 | 22 | 23 | 20 |
| Of which the workers | 9.3 | 9.4 | 13.6 | 13.0 | 10.9 | 10.3 |
| The leader's node; the other four | 3.1; 4.1 | 2.7; 4.4 | 2.6; 4.1 | 2.5; 4.2 | 2.5; 5.6 | 2.7; 5.7 |
| The generator and its proxies | 4.3 | 3.0 | 3.6 | 3.0 | 3.8 | 2.8 |
| The lane's thread is busy for | 73% | 62% | 83% | 69% | 66% | 58% |
| Waiting for the beat: median; p90 | 1.5; 2 | 0.9; 1 | 5.3; 8 | 2.4; 4 | 2.6; 4 | 1.1; 2 |
| From a proposal to a copy's outputs, five times in a route | 3.7; 6 | 2.6; 4 | 14.7; 224 | 10.8; 213 | 5.8; 10 | 3.1; 6 |
| A commit with its sync, once | 5.3; 8 | 3.0; 5 | 14; 21 | 6.2; 11 | 7.5; 13 | 3.3; 6 |
| A worker's goroutines wait to run, p99 | 3.3 | 3.2 | 6.3 | 6.3 | 5.1 | 4.2 |

In the burst, a third of the outputs are the slow worker's, which lifts that row. By a profile on 16 shared cores, a worker spends 20% on `mix`, 22% on the rest of the VM, 27% in cells and shards, 20% on feeds, vouches and packets, and 11% elsewhere, mostly in Go's scheduler and collector.
No worker waits for a disk on a route.

## Why the last are last

- **The burst is a twelfth of the routes, so it sets the p99.** It comes while a worker is slow, so each of five visits waits for the slower of the other two. Without that fault and its proxies, the same burst gave 63 to 75.
- **A message takes about 8 µs in each copy, three times the limit,** and no part of that stands out. Every stage lengthens once over 20 virtual cores are busy. We take the machine to have 16 cores of two threads, but it does not say.
- **A worker that is needed collects its garbage in most bursts.** Nodes take turns at that, which helps only while all three copies are prompt.
- **After the return, commits were slow in two runs of three,** with a p90 of 18 to 37 ms. The worker was current within 2.5 s in all three. The disk is the likely cause, and perhaps [the quicker storing](catching-up.md#with-much-state) of the checkpoint; that was not traced.

## What lost

Each was one run of an 11 s cut with the burst, and gives the wide class's median and p99. With no change, that was 22, 65 and 19, 74; with a slow worker, 38, 195 and 30, 122. So only a large gain would have shown.

| Tried | No faults | A slow worker |
|---|---|---|
| 16 threads for a worker and 12 for a journal node, in place of 9 and 6 | 21, 83 | 35, 176 |
| 6 threads for a worker | | 29, 149 |
| A beat of at most 1 ms | 20, 72 | 34, 147 |
| A beat of at least 2 ms. It saves two cores when calm. | 23, 65 | 33, 140 |
| Half a beat between a worker's accounts | 20, 74 | 34, 131 |
| Busy cells never leave their shard's thread | 20, 82 | 31, 136 |
| A goroutine for each 0.15 or 1.2 ms of the shards' work, in place of 0.4 | 20, 75; 21, 66 | |
| *With [the cheaper leader](crossings-at-the-leader.md)* | *16, 63; 19, 75* | *31, 163* |
| And a busy lane kept on its own goroutine, which lends out its writes | 17, 58 | |
| And that goroutine spinning for 0.3 ms before it sleeps | 17, 50; 37, 133 as the host took 2.8 cores | 36, 131 |

The last two may gain, but commits and vouches took as long as without them. They deserve more runs.

Profile-guided compilation saved 0 to 5% of a cluster's processor time on shared cores, for six processor-minutes in each fresh build.

**Wrong guess:** that the interpreter had much left to give. Outside `mix`, prefetching has 4% of a worker's samples, and no other line over 1.6%.
