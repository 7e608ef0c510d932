# Where a giant job waits

The run is `reprise bench workloads/one-giant.json --journals 5 --replicas 5 --node-faults`, on a quiet machine of 32 virtual cores. Its time is the wide class's route, whose target is a p99 of 50 ms.
[A probe](experiments/giant-probe.patch) timed each actor's turns and each stage, every half second. Times are in ms.

## The limit

| Counted | |
|---|---|
| The workload's own rounds: about 320,000 messages a second, most of 450 rounds of 4 ns, in three copies | 1.5 cores, and 2.9 in the burst |
| All that the cells need when warm, at about 1 µs more for each message | 2.5 cores, and 4.7 in the burst |
| A wide route's own work, which is on one thread until it scatters | Under 0.1 ms |
| Its hops: to the leader, five visits to the workers, a commit, and back | Those of [the floor](floor.md) |

## Before and after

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
