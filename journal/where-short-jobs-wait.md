# Where short jobs wait

`rush-hour --node-faults` runs 13,200 jobs, with 100,000 inputs a second. Twice, most jobs are replaced within a second while a leader fails. The target is a route p99 of 50 ms. **It is still missed.**

## Waits

These are single runs with five replicas on a quiet machine of 32 cores, in ms. "After" is `95c7dac7` with [a line](jobs-give-way.md) of 2 s and a probe, and passed all six checks. It has the hour's other changes too, among them a cheaper generator, which is no gain for users. The line was later taken out.

| | 00ee13eb | After | After, without the line |
|---|---|---|---|
| **Route: median; p99** | **12; 224** | **9; 53** | **8; 74** |
| The limit: a bare chain's median; p99 | 1.4; 5 | | |
| The p99 of the first replacement's worst second | 696 | 91 | 197 |
| Of the second's | 250 | 71 | 117 |
| Other seconds with a p99 over 50 | 13 | 4 | 0 |
| Submissions' p99 | 2,121 | 1,512 | 1,016 |
| Cores: nodes; generator | 18.1; 5.3 | 18.3; 4.4 | 18.2; 4.4 |

The limit is [the stopped floor](floor.md), timed on another and crowded machine. Two more runs with other lengths of line had p99s of 68 and 85, and three later ones 76 to 109, so 53 is the good end.

**The limit for submissions is about 1.8 s, if routes are not to notice.** By the table below, a job adds 0.75 ms of work on a core of its own, so 11,900 take 9 s. The steady load keeps 22 of the 32 cores busy, and no run got more than 27.
They take less than 1.8 s because batches grow as routes slow down. The [3 ms for a job](cost-of-a-job.md) that we had reckoned with include the packets and wake-ups of a machine with cores to spare.

## Cores

These come from `perf record` of every process, at `--scale 0.5` on 16 cores of a crowded machine, with two replacements of nine jobs in ten and no faults. Each column is one run, and a row can differ by a tenth between runs.

| Cores | Steady: `fe9885a1` | After | Replacing: `fe9885a1` | After |
|---|---|---|---|---|
| Computing: three copies of the cells | 2.5 | 2.5 | 3.4 | 3.4 |
| Five grids | 0.2 | 0.3 | 0.9 | 0.8 |
| Catalogs and indexes | 0.2 | 0.1 | 0.4 | 0.2 |
| Gateways | 1.0 | 0.9 | 1.3 | 1.4 |
| Lanes | 0.7 | 0.6 | 0.7 | 0.6 |
| The client, agents and the generator | 0.7 | 0.5 | 0.8 | 0.8 |
| Protobuf, for all of those | 1.0 | 0.9 | 1.9 | 1.6 |
| Memory: allocating, collecting, stacks and new pages | 1.1 | 1.2 | 2.5 | 2.9 |
| Sending | 2.0 | 1.6 | 1.4 | 1.4 |
| Disk | 0.7 | 0.5 | 0.4 | 0.3 |
| Putting threads to sleep, and waking them | 1.9 | 1.4 | 1.0 | 0.9 |
| **All** | **12.0** | **10.7** | **14.8** | **14.5** |

## Why the last were last

Of 1,845,000 routes, about 26,000 took over 50 ms, where 18,450 may. Half fell due in the second of the first replacement, which also has 1.8 times the inputs and a dead leader. A fifth were in the second replacement.

They waited for cores, and not for the disk. In the worst 0.4 s, nine in ten of the log's syncs took under 3 ms, while commits took 27 and vouches 23. In a steady second those take about 1, 7 and 7.
One or two nodes collect in nearly each 0.4 s of a replacement, and take another core or two each meanwhile.

## What was made cheaper

The shares are of the profiles above. No change's gain in waits was timed by itself.

| Change | Gain | Cost |
|---|---|---|
| A session keeps its goroutines | Growing stacks took the generator 0.19 cores, and takes 0.05. | Up to 16 idle goroutines for each session |
| A catalog puts off a large save by up to 8 s, drawn at random | All five had saved in the burst or just after it. In the 2.5 s from its start they took 0.38 cores, and take 0.09. The work is only moved. | Up to three times as many unsaved changes, 48 MiB. Answers come from those too. |
| Digests are decoded in place, and once for the index. A segment's file is made at its size. | Those were 0.6 of the journal nodes' 5 GB of garbage. Indexes took 0.20 cores, and take 0.13. | |
| The grid walks the recent jobs of an owner in a rush, where it looked up each | 2% of the grids' time in a replacement | |

**Spacing a session's requests by their queue gained nothing.** [The patch](experiments/requests-spaced-by-their-queue.patch) made a third fewer requests, but client and gateways took as long as before, and clients' median route rose from 7.0 to 8.6 ms. Their cost follows the messages.

## What stands in the way

- **The profile is flat.** No function outside the kernel has 3% of a replacement. Each of the dozen savings that we saw in gateways, ledgers and cells' starts is 0.2 to 0.5%.
- **Protobuf takes 11%.** Generated code might save half. `vtprotobuf` was read and not tried: it does not check that text is UTF-8, which the grid's verdict on a malformed input rests on.
- **Memory takes a fifth of a replacement,** and over a core of that is the first touch of pages, as the heaps grow.
- **The steady load leaves five cores.** Routes within 50 ms and submissions within a second need about twice that.
