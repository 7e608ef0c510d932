# The cost of a job

## Problem

A job of `start-storm` is submitted, books two windows, takes about two inputs, and is told to finish. That cost a cluster with five journal nodes about 3 ms of processor time, and each grid's thread 103 µs.
The aim was half of both, and 5,000 such jobs a second with routes within 50 ms. **Both were missed.**

## Where it goes

Profiles of all nodes for 5 s at 1,000 jobs a second, on four cores that they filled. So the shares are rough, and the network's would fall at a higher rate.

| Part | Share | Its largest items |
|---|---|---|
| Three copies of the cell | 24% | The program itself is a quarter of that. Nothing else passes a tenth. |
| Five grids | 16% | Decoding inputs 15%, a submission 20%, a booking 8%, records and snapshots 11% |
| Five catalogs | 12% | Columns 36%, merging and writing runs 20%, encoding 17% |
| The network | 12% | |
| Making the heap's memory ready | 11% | It is paid once, and so weighs only on short runs. |
| Gateways | 10% | |
| Lanes, logs, indexes and collectors | 13% | |

We expected a few large items, and found none. The program is compiled once for each shard already, and the grid allocates 120 objects for a job, in dozens of places.

## What was changed

To time the grid and the catalog alone, we saved the control lane's inputs for 35,466 jobs, and played them on one busy core, old and new in turn, twice. Records and decisions had the same checksums.

| For each job | Before | After | Changes, which were not timed one by one |
|---|---|---|---|
| Catalog, µs | 55, 55 | 39, 41 | A field's name is made once for a chunk, and a value that repeats needs no look-up. It saves after 8,192 changes and not 4,096, so fewer jobs are stored twice. |
| Its allocations; KB | 63; 18.7 | 22; 7.2 | |
| Grid, µs | 43, 55 | 39, 52 | A start is encoded once and not twice. Sizes that only bound memory are estimated. |
| Its allocations; KB | 121; 13.8 | 114; 12.8 | |

[Sessions no longer cap the rate of starts](late-retries.md#short-jobs), and [undo copies](failed-calls.md#the-copies-were-most-of-a-workers-garbage) are cheaper.

## Measured

`start-storm --scale 1.25` on 32 cores with five replicas, in turn. The later commit also has the new admission rule, which is probably what saved its first run.

| | Cores that the host took | Starts a second | Route p50, ms | p99 | Submission p99 | Cores | ms a job | Checks that failed |
|---|---|---|---|---|---|---|---|---|
| Before | 0.8 | 5,026 | 6.2 | 146 | 191 | 15.9 | 3.2 | 4 |
| Before | 9.6 | 3,209 | 87 | 4,009 | 13,232 | 14.9 | | 4 and 5 |
| After | 0.2 | 5,026 | 4.9 | 85 | 127 | 15.3 | 3.0 | None |
| After | 4.7 | 5,016 | 11.9 | 113 | 364 | 15.2 | 3.0 | None |

The cluster has cores to spare, and its median is low. The p99 comes from stalls of about 100 ms every three seconds, in which the control lane's commits wait.
We suspected the leader's collector, but [it was the disk](trickled-writes.md).

## Measured again

The cost is still 3.0 to 3.1 ms on 32 cores. On five cores that it filled, at 2,000 jobs a second, it was 2.0 ms, with the same work: so about a third is what a machine with spare cores spends on small batches and on waking threads.
The figure also has each job's share of routes, about one input. Played alone, the grid takes 41 µs a job, of which decoding has 8, a start 7 and bookings 4. The catalog takes 37, of which columns have 13.
By our estimate, all the small savings in sight come to 5% of the cluster, and three grids and catalogs in place of five to 9%. Neither was built. A half needs fewer journaled steps for each job.

## Not built

| Option | Why not |
|---|---|
| Dividing the grid | Its thread kept up with 5,000 jobs a second, and the median route took 5 ms. |
| Fewer catalogs | Two of five would save 4%. But a submission's retry and a list would then wait for another node, and a failure could leave none. |
| Columns only when somebody searches | It would save 2%, and the first search would read every job since the last. |
| Generated encoders and decoders | Protobuf's tables and reflection are about a tenth of all, so this is the largest single gain left. It needs another tool, and two releases must write the same bytes. |
| Keeping ended jobs encoded | Snapshots and ended jobs are most of the pointers that a journal node marks. But collections do not set the p99. |

**No run was long.** The grid keeps each request id for ten minutes, which at this rate is three million in every checkpoint. That was not measured.
