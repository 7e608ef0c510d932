# Where a worker's cores go, and why overload collapsed

## The problem

`corvane` took 9.2 cores at the first release and 11.2 at `5aa794a`, and at four times the load its route p99 went from 350 ms to 7 s. Nobody had profiled it.
At `5aa794a` the workers took 6.5 cores, or 10 µs for each message in each copy:

| Part | µs | Against the release |
|---|---|---|
| The workload's `mix` rounds, which are 13 cycles each and cannot be shortened | 2.3 | The release [overlapped them](interpreter-and-overlap.md#overlapping-mixes), which saved about 0.7 core |
| The rest of the cell. It takes 0.8 to 1.1 µs when warm, and no function has over 4% | 4.5 | |
| Packets, wake-ups and the collector | 3.3 | The release fed the twin in batches |

**The aim was to go well below the release, and it is not met.** See the [results](#results).

## How to measure

The machine ran other work, at a load of 25 to 160, and one binary varied by 20%. Two variants of `BenchmarkFleet` pinned to the *same* processor agree to 3%.
Two clusters run at the same time agree as well, but they saturate the machine, so their batches grow and hide any saving on packets.

## Kept

| Change | Evidence |
|---|---|
| The twin is fed every 10 ms while the first copy runs ahead, on every cluster | Workers 5.46 to 5.01 cores, journal nodes 4.71 to 4.34; one run each. When a first copy stalls, each hop waits up to 10 ms longer until the leader swaps the two. |
| The mesh's sockets use raw system calls | An ordinary call wakes Go's monitor thread, which then polls every 20 µs. By `schedstat`, that thread took 0.09 to 0.17 core on five nodes of six. An [earlier look](commit-path.md#what-lost) had found 0.03. |
| A thread holds four frames, not one | A process that had ever called a function kept its frames in another cache line for good. About 4% of `BenchmarkFleet`, with the two below. |
| A step's receivers are read together | |
| Records of processes and reservations are packed by hand | A tenth of a worker's profile while jobs were ending. |

## Overload

| Seen | Cause | Change |
|---|---|---|
| One part that needs more than a core made every class wait seconds | Its inputs took all 4 MiB of the shard's credit, so the feed stopped for the shard's other cells. Where one of those was a service, its callers in every shard waited. | While memory is plentiful, up to 96 MiB behind cells that compute elsewhere do not count. Beside such a part, the p99 of `stream` jobs went from 5,910 to 21 ms (one pair of runs). |
| 13% of an overloaded worker went on its list of unstamped crossings | While any cell's end was held, each message to the manager went through the whole list | The longer the list, the more seldom |

We first blamed the trips of busy cells to other threads, each of which costs two wake-ups. With trips switched off, the wide job was as far behind.

The part that is behind still fares badly: its ceiling is a third of its share, so its own waits grew from 6 to 15 s. On a machine with half the cores that it needs,
a cluster also moves its leads several times. Neither was changed.

## The collector

On separate machines, the worst seconds were those with a collection and tens of thousands of page faults. Here, the first touch of 256 MiB took from 0.13 to 0.74 s, and a thread that is
clearing such memory holds up a collection's start, and with it every other thread. Go's goal follows the live heap, so each checkpoint took memory that was given back afterwards.

The goal now stays where it is until half of its headroom is gone, and comes down only after two minutes. A node with memory to spare has room for 4 s of allocation. When the goal rises, one block of the
missing size is allocated, filled by `MADV_POPULATE_WRITE` and dropped. It lies beyond the memory in use, so the routes go on in warm pages meanwhile. Allocating it in small pieces would have taken those pages and left the routes the fresh ones.

In one pair of runs with a checkpoint every 8 s, the workers' faults in 14 s fell from 72,000 to 32,000, and a collection came every 7 s where it had come every 2. The waits did not differ on that machine, at a load of 159.
That first version allowed 5 s and believed single bursts, and doubled the cluster's memory to 6.2 GB.
Only workers now get that room. Journal nodes that served the audit's reads of whole logs grew to 1,044 to 2,752 MiB with it, against 526 before, and so failed its limit of 1 GiB.

The block asks for huge pages. A chase through 256 MiB took 210 ns a step with them, and 360 to 460 without. `BenchmarkFleet` gained 15 and 17% in two pairs, and lost 3% in a third.

## Tried and dropped

| Option | Result |
|---|---|
| Feeding the twin every 20 ms, or all its shards at once | 4.88 and 5.17 cores against 5.01: within the noise |
| Reading the objects in a process's registers before it runs | 3 to 8% slower, in three pairs |
| Reading a receiver at the `send`, to overlap its misses with the packing | 1 to 3% slower |
| Aligning a process to 256 bytes | No difference |
| Collapsing the whole heap into huge pages each second | No gain in a cluster, as the copying cost what it saved |
| Profile-guided compilation | 4 to 9% of `BenchmarkFleet`, and 4% of a cluster, in every pair. It adds 70 processor-seconds to each fresh build, and the test for fused arithmetic would have to use the profile too. It is the cheapest gain that is left. |
| A twin that holds back its crossings and replies | Not built. News that the first copy's have arrived takes over 100 ms, and a route may stall for only 150. |

## Results

Unchecked runs of 9 or 12 s, in turn, on a machine at a load of 50 to 85. Cores are those of 4 or 6 s of steady load, which include making memory ready.
"After" is `bb1998a`, which has other changes too.

| Run | Build | Workers' cores | Journal nodes' | Route p99, ms | Peak memory, GB |
|---|---|---|---|---|---|
| `corvane` without events, one lane | The release | 4.94, 5.07 | 4.63, 4.63 | 29, 185 | 2.6, 2.7 |
| | `5aa794a` | 6.29 | 5.39 | 45 | 2.7 |
| | After | 5.38, 5.38 | 4.96, 5.46 | 48, 34 | 4.4, 4.0 |
| The same, three lanes | After | 6.30 | 6.72 | 262 | 4.5 |
| `corvane` ×4 | The release | 16.1 | 8.8 | 929 | 9.9 |
| | After | 15.5, 16.7 | 7.9, 7.9 | **15,210, 7,211** | 13.2, 12.4 |
| | After, with `GOGC=100` in place of the steady goal | 16.5 | 8.5 | 8,541 | 9.2 |
| `stream` ×4 | The release | 9.6 | 7.9 | 96 | 5.8 |
| | After | 10.7 | 8.3 | 116 | 9.1 |

So about two thirds of the workers' loss is won back, and `corvane` ×4 still collapses on a machine that is short of cores. Without its events, and with only the twin's batches, it had kept up at a p99 of 486 ms.
In the run whose logs we kept, only the wide job was seconds behind, and one of its parts had been given a ceiling of 1 millicore. We suspect those ceilings, and have not proved it.
