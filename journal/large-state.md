# Gigabytes of state on one machine, and a heap in huge pages

## Problem

2.4 GB of jobs' state did not fit a cluster of five journal nodes and three workers on a machine of 125 GiB. The nodes divided three quarters of the machine equally, and jobs may fill a fifth of a worker's part,
which made 2.3 GiB. With three copies, every worker holds all of the state. `workloads/other/much-state.json`, which has 2.5 GB, passed its checks, but some seconds had a route p99 of 870 ms.
The whole cluster used 16 GB meanwhile, and no journal node had over 0.3.

## Dividing the machine

| Option | Verdict |
|---|---|
| Let jobs fill more than a fifth | The worker that uploads had 8 GB live during a first checkpoint, and garbage and one overrunning part need room too. |
| Take memory from the journal nodes | A part must fit the node that replays it, so the largest part would halve. |
| **A worker counts as three nodes, and journal nodes keep an equal part** | Chosen. Jobs get 4 GiB. The budgets add up to at most 95% of the machine, and the collector aims at three quarters of each. |

Idle cells were also saved within 200 ms of a checkpoint, whatever their size, which takes all of a worker's threads. They now get 10 ns for each byte of their shard, up to 900 ms.
That is just under the time after which a lane no longer counts a copy as keeping up. The price is that one epoch's hash is as late.

| `much-state` | Worst class's route p99, ms | Worst second |
|---|---|---|
| Before, on six shared cores, without node faults | 537 | 867 |
| After, on the same, with them | 60 | 150 |
| After, on 32 idle cores, with more work in each message so that a worker is the node that is killed; unchecked | 9 | 13 |

Each row is one run of 20 to 32 s. The two changes, and the one below, were not timed apart.

## Huge pages

Only the part of a heap that was [made ready in advance](worker-cores.md#the-collector) lay in huge pages, and the first jobs' state did not. [Moving it afterwards](prefetching.md#tried-and-dropped) stalled routes.
The block that made memory ready also counted as live. If a collection began too soon after it, the heap's next goal was far too high: at `corvane --scale 2.5`, a worker ran through 1.8 GB of fresh pages.

A process now has Go set aside the heap's addresses as it starts, by allocating a block that it never touches. Whenever a busy heap's goal is set, it asks the system for the pages up to the goal, as huge ones. No allocation is involved.

The three workers of one cluster ran `corvane --scale 0.3`, one of them without huge pages. The figures are a worker's time in the cells' code besides `mix`, as a multiple of its time in `mix`.

| Run | Small pages | Huge pages |
|---|---|---|
| 1 | 1.34 | 1.19, 1.19 |
| 2 | 1.31 | 1.20, 1.26 |

That is 9% of the cells' own cost, and 4% of a worker's. An idle node takes 10 to 14 MB more, about half of it for Go's description of those addresses.

The first version asked for huge pages in all of those addresses at once. A thread that was first to touch one then waited up to 22 ms for the machine's host, so now only pages that are made ready are huge.

We also meant to start collections early, so that no cell would have to help with marking. Go's trace showed that cells do under 1% of it in a steady load, so that was not built.

## Still open

- Replaying the grid with this state takes 17 s on six cores, mostly for reading two checkpoints, whose bytes are copied four times.
- A cell with an input is saved before it takes that input, in all copies at once. That takes about a millisecond for each megabyte.

## Second reading

- **Strict overcommit** counts the arena's addresses as memory: by our arithmetic 30 GiB for eight idle nodes on this machine, and all that it has for 400. A process now takes no arena there. Only the reading of that setting is tested.
- **Under `ulimit -v` and `-d`,** at five limits from 0.3 to 36 GB, a process started, and took an arena only if that left as much again. A cluster ran and replayed a job under both.
- **Pages of 64 KiB,** as on some arm64 systems, would have refused the advice, so the arena now begins on a page. Neither those nor a cgroup's limit was tried; the arena is at most a quarter of that limit.
- **The pacer's changed tests stand.** They no longer count the bytes that are made ready, since asking again for the same pages takes no memory.
