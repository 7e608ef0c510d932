# What three copies and the gate cost

We expected [a third copy](three-copies.md) to take about 30% more cores, and running only committed entries to double the p99. Neither happened: [the gate](gate.md) sends so much less than the claims, receipts and
standby feeds did that the journal nodes save about a core. Memory rose by a fifth to a half. None of this is speed work, and no change was timed by itself.

Each cell has three runs on a 32-core virtual machine that ran nothing else, in turn with 09fbddb7, with `--journals 5 --replicas 5`. The host had other tenants, and the last row of each table says how long the machine's processors waited for it.
The waits of calm runs follow that more than the build, so they show no difference. With node faults the new build had the lower p99 in five pairs of six.

| `corvane` for 20 s, with `--node-faults` | 09fbddb7 | 1a2be977 |
|---|---|---|
| Route p99, ms | 118, 101, 82 | 95, 62, 68 |
| While a node is slow | 146, 172, 114 | 74, 74, 60 |
| Longest route | 227, 229, 225 | 241, 138, 116 |
| Cores; in journal nodes | 17.7, 17.2, 17.4; 9.4, 9.3, 9.5 | 17.1, 18.1, 17.5; 8.2, 8.8, 8.5 |
| Memory, GB | 5.8, 4.9, 5.1 | 5.9, 6.8, 6.4 |
| Waiting for the host, s | 39, 20, 20 | 47, 16, 33 |

| Without faults: route p99 in ms; cores | 09fbddb7 | 581fc7b7 |
|---|---|---|
| `corvane`, 15 s | 222, 46, 34; 15.6, 17.7, 18.0 | 73, 53, 49; 16.2, 17.2, 18.7 |
| `stream`, 10 s | 31, 14, 13; 13.5, 15.4, 15.2 | 21, 12, 12; 14.4, 15.5, 16.2 |
| `one-huge-job`, 10 s | 66, 56, 33; 9.4, 9.1, 9.0 | 21, 38, 24; 8.2, 9.2, 8.1 |
| `tiny-jobs`, 10 s | 71, 48, 40; 12.3, 12.1, 11.7 | 64, 46, 42; 13.2, 13.2, 13.2 |
| Waiting for the host, s | 270, 36, 6 | 138, 59, 13 |

`tiny-jobs` [failed check 4](bugs/the-benchmark-misses-a-lost-window.md) in all three runs of 09fbddb7, and in two of the new build. Every other run passed all six checks, and none missed a reply.
On only six cores, `one-huge-job` failed check 5 in three runs of three, where 09fbddb7 passed.

In a third series of 20 s, 10ffecc4 had p99s of 245, 110 and 36 ms against 364, 39 and 107, and with node faults 136, 95 and 126 against 364, 189 and 117. Its waits for the host were 306, 73 and 91 s for 09fbddb7, and 227, 135 and 56 s for the new build.
