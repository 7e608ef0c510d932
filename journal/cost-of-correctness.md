# What the fixes of semantics 3 cost

`reprise bench workloads/corvane.json --duration 20`, with and without `--node-faults`, on an otherwise idle machine of 32 cores. The second release (ed40cd2) and 78803d8
took turns, three times each. Every run carried 302,000 messages a second, and passed every check.

| | ed40cd2 | 78803d8 |
|---|---|---|
| Route p99, ms | 17.0, 16.5, 18.8 | 17.4, 17.9, 17.2 |
| Cores | 13.7, 13.5, 14.0 | 13.7, 13.9, 14.4 |
| With node faults: route p99, ms | 24, 36, 27 | 42, 28, 22 |
| With node faults: longest stall, ms | 98, 90, 110 | 119, 107, 117 |

At this load only the longest stall is likely to have changed, by about 15 ms. What single fixes cost, such as waiting for the twin in closed loops, is in their files in [bugs](bugs).

## Replies that wait for the twin

The same runs, with c748d3b and 4b60a0f. The largest change between them is that [replies and crossings wait for the twin](bugs/a-wrong-reply-takes-effect-first.md). Every run passed every check.

| | c748d3b | 4b60a0f |
|---|---|---|
| Route p99, ms | 18.2, 16.5, 16.5 | 20.6, 20.1, 24.1 |
| Cores | 14.4, 13.1, 13.6 | 16.7, 16.5, 16.5 |
| Route p99 while a worker is slow, ms | 16, 20, 29 | 170, 178, 163 |
| While the busiest node is killed | 47, 44, 33 | 169, 144, 139 |
| While the leader of lane 0 is killed | 121, 81, 61 | 209, 245, 211 |
| Outside those faults, in the same runs | 18, 18, 19 | 137, 91, 115 |

So a healthy cluster pays a fifth more cores and about 4 ms, and each node's fault now holds routes for 0.1 to 0.2 s.
The second run of 4b60a0f waited 109 s for the host's processors, against 3 to 12 in the others.

The last row is one second. The run has about five calm seconds, and in its last the lanes' leads return to the node that was killed, which the benchmark does not count as a fault. In three more runs each, that second's p99 was 23 to 32 ms
at c748d3b and 127 to 276 ms after the [fixes for streams](bugs/a-copy-that-went-back-told-of-a-loss.md). No copy went back, and no worker was judged slow.
A build that logged each wait for a twin over 35 ms caught that change of leader in four runs of six. The waits came as the copies' feeds moved between replicas, lasted up to 117 ms, and all ended with the twin's claim.
So each hop waits for the slower of two feeds that are moving, and none for a twin that is gone. Claiming again as soon as the leader changes left those waits as long, and was not kept.

A worker that stutters is waited for in each pause of under 150 ms, since one prompt claim clears it of being [tardy](bugs/a-wrong-reply-takes-effect-first.md). To wait less would let more take effect on one copy's word.

## Refunds, relayed commands and the referee

The same runs without node faults, with 20f91cfc and a6c5af91. Every run passed every check. The host was busy during the first three, so only the last pair can be compared.

| | 20f91cfc | a6c5af91 |
|---|---|---|
| Route p99 of calm seconds, ms | 80.3, 43.3, 23.6 | 151.8, 25.6, 24.3 |
| Cores | 14.9, 15.2, 16.2 | 13.5, 16.0, 16.7 |
| Wait for the host's processors, s | 106, 67, 1 | 175, 14, 9 |

That pair differs by 3% in both, which one pair cannot tell from noise.

## The second release and this one

The same runs, with ed40cd2 and 6dab9c26, and with node faults c8e7b831. Between those two, only a lane with full disks acts otherwise. Every run carried 301,000 to 302,000 messages a second, and passed every check.

| | ed40cd2 | This release |
|---|---|---|
| Route p99, ms | 35.9, 19.4, 18.1 | 94.2, 37.3, 33.1 |
| Route p99 of calm seconds | 37.7, 19.0, 18.2 | 78.0, 30.3, 32.8 |
| Cores | 14.4, 14.1, 14.1 | 14.6, 16.5, 16.6 |
| Wait for the host's processors, s | 55, 12, 10 | 133, 21, 23 |
| With node faults: route p99 while a worker is slow, ms | 60, 41, 32 | 168, 160, 148 |
| While the busiest node is killed | 89, 86, 54 | 308, 61, 142 |
| While the leader of lane 0 is killed | 67, 67, 78 | 127, 270, 91 |
| Outside those faults | 63, 45, 19 | 105, 30, 27 |
| Wait for the host's processors, s | 104, 88, 9 | 97, 2, 2 |

So the fixes cost a sixth more cores. The route's p99 rose by half where the host was quiet, and about doubled where it was not. A node's fault holds routes for up to 0.3 s, where it was under 0.1 s.
The busiest node was a journal node in each run of ed40cd2, and a worker in two of this release's.

With `--journals 5 --replicas 5 --node-faults`, ed40cd2 and 9c96eaca passed every check too, at the same rate. The host was quiet.

| | ed40cd2 | This release |
|---|---|---|
| Route p99 of calm seconds, ms | 24.3, 21.4, 27.1 | 43.3, 40.4, 40.8 |
| While the leader of a data lane is slow | 86, 55, 79 | 153, 168, 187 |
| While the busiest node is killed | 185, 81, 180 | 155, 156, 188 |
| While the leader of lane 0 is killed | 19, 19, 22 | 48, 39, 55 |
| Cores | 15.2, 14.4, 14.7 | 17.6, 17.4, 17.4 |

## The fourth release and the fixes after it

`reprise bench workloads/corvane.json --journals 5 --replicas 5 --duration 20`, with 6b0dee3a and ca8dbd26 in turn, on an otherwise idle machine of 32 cores. Every run carried about 301,900 messages a second, and passed every check.

| | 6b0dee3a | ca8dbd26 |
|---|---|---|
| Route p99 of the class `0-loop`, ms | 12.9, 11.0, 15.6 | 11.3, 16.5, 13.7 |
| With `--node-faults` | 16.0, 15.7, 26.1 | 17.4, 25.1, 46.5 |
| Cores, without faults | 16.0, 15.1, 14.8 | 14.7, 14.8, 15.1 |
| Wait for the host's processors in both runs, s | 3, 4, 56 | 5, 45, 2 |

No cost shows without faults. With them, the one run of 46.5 ms was on a quiet host, and is not traced to any fix.

The same again, with 65956390. Every run passed every check. The p99 of the whole runs with faults was not kept.

| | 6b0dee3a | 65956390 |
|---|---|---|
| Route p99 of calm seconds, ms | 19.0, 10.1, 13.4 | 12.5, 11.2, 10.6 |
| With `--node-faults`: of calm seconds | 13.4, 10.7, 10.1 | 12.1, 11.5, 15.6 |
| Of the worst second | 48, 35, 44 | 56, 53, 56 |
| Cores, without faults | 15.5, 15.2, 15.2 | 15.2, 15.5, 15.5 |

Again no cost shows without faults. With them, the worst second is about 12 ms worse, which is not traced to any fix.

The same with 01fc4758 says nothing of waits, as the host was starved: each pair of runs waited 463 to 1,080 s for its processors. The calm p99 was 205 to 501 ms for 6b0dee3a, and 189 to 293 for this. Two of 6b0dee3a's six runs failed, and one of this commit's; their reports were not kept. The median processor time differed by 1%.

Following a script's files costs `reprise run` a round trip for each step that appends. In one run on busy cores, 200 such steps took 19.5 s, and had taken 5.5.
