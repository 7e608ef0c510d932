# Asking for a process's memory before it runs

## The problem

A message of `corvane` cost each of three copies 5.4 µs, of which 2.3 are the workload's `mix`. The aim was 4. **It is not met**: a message now costs about 4.95 µs.

`perf` on a real worker, read by single instruction, showed about 0.5 µs in a chain of cache misses: the table of processes, the process, its thread, its registers, and the arrays that they hold.
About half as much again went on scratch space and spare objects, which were meant to be always at hand. Each shard had its own, and runs only a few messages in a turn.

## How to measure

One build's cost varied by a quarter between runs. But the three copies do the same work at the same time, so we gave each worker of one cluster another build.
A round of `mix` always takes as long, so each worker's samples are divided by its samples in `mix`.

`corvane --scale 0.25` on one lane and four shared cores, 5 s, one run, in µs for each message:

| | VM, without `mix` | Cell, shard and records | With `mix` | Go's runtime, besides |
|---|---|---|---|---|
| Before | 1.61 | 1.52 | 5.43 | 1.07 |
| Hints, and shared scratch space (kept) | 1.41 | 1.24 | 4.95 | 0.97 |
| Those, and the whole heap in huge pages | 1.41 | 1.04 | 4.74 | 0.88 |

The hints by themselves, in benchmarks of one shard. Each figure is the best of three in turn, in ns:

| | Before | After |
|---|---|---|
| `Fleet/corvane`, with one round of `mix` | 1,697 | 1,508 |
| `Fleet/stream` | 1,284 | 1,285 |
| Another program's hop, among 4,000 jobs | 798 | 660 |
| The same in one job, where all is in the cache | 477 | 475 |

## Kept

**The processor's prefetch instruction.** [Earlier tries](interpreter-and-overlap.md#cache-misses) warmed the cache with ordinary reads, which hold up all that follows them. Go offers no such instruction, so
`core/prefetch` has a few lines of assembly for two processors. The test of purity excuses those files by name, since they return nothing. `cell/warm.go` asks for each link of the chain as soon as its address is known,
and a process now holds its thread, which removes one link. The first version gained nothing: it made a call for each register, to ask whether it held an object, and that cost what the hints saved.

**Scratch space belongs to the worker.** A shard borrows the `cell.Env` that came back last, and a suspended cell keeps it. The first version had one pool for the whole process.
The simulator runs many nodes in a process, and its flipped bits then reached a sound worker through an idle cell's old pointer. Buffers for records stay with the shard, because their sizes count in a cell's footprint.

**Crossings grow in reused buffers**, which takes a message from 122 allocated bytes to 115. A shard's turn also reuses the four objects that it used to allocate. Neither was timed.

**A worker's collections come at random sizes**, up to a quarter of the headroom early, so that copies do not collect together. Its gain was not measured by itself.

## Tried and dropped

`corvane --journals 5 --replicas 5 --duration 10` on an idle machine of 32 cores, three runs each, all checks passed. The first row also differs in its route.

| | Cores | Route p99, ms | Replay, times real time |
|---|---|---|---|
| The third release (09fbddb7) | 18.3, 17.1, 18.1 | 39, 38, 32 | 3.6, 3.7, 3.9 |
| As kept | 13.0, 13.2, 13.0 | 20, 21, 20 | 3.5, 3.7, 3.8 |
| [The whole heap in huge pages](experiments/whole-heap-in-huge-pages.patch) | 13.3, 13.4, 13.2 | 21, 23, 24 | 3.1, 4.1, 2.7 |
| 5 threads for a worker and 4 for a journal node, not 9 and 6 | 12.5, 12.6, 12.8 | 20, 21, 24 | 3.8, 3.7, 4.1 |

Moving a heap into huge pages costs each worker about a second once, and single pages took up to 72 ms, or 24 ms if they were touched beforehand. A long run would win that time back, but not the waits.
Fewer threads save 0.4 cores, and leave a worker half as much for a peak.

Inputs are still copied into their values. A value that pointed into its entry would let a program that keeps 32 bytes hold the whole entry, which no memory account counts.

## What is left

The profile is flat. Its largest single wait, 0.13 µs, is for a word of state whose place the program has only just computed.

**Replay is no faster.** In those replays of 2.6 to 2.9 s, the share with the `wide` cell was busy for 2.1 to 2.3 s, and no other for more than 0.74. Twice the speed would need that one cell to take under 2 µs
for a message, of which `mix` is 1.1. Four spinning threads made a replay 5% quicker, with the order of runs fixed, and were not kept. Only [a checkpoint within the run](replay.md#stretches-side-by-side) lets a second core help.
