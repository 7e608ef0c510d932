# What a message costs on a worker

## The problem

A corvane worker spent about 8 µs on a message, in each copy. About 2.5 µs of that are the workload's own `mix` rounds.
The aim for the rest was 1.5 µs among 40,000 processes, and 1 µs in `stream`. **It is not met**: the rest fell from
about 4.8 to about 2.5 µs in corvane, and from 3.1 to 1.9 µs in `stream`.
[A later round](interpreter-and-overlap.md) went further, and revised some findings below.

`go test ./internal/lab/bench/traffic -bench Fleet` runs every first job of a workload in one `shard.Set`, with the real
grid, real windows and one `mix` round. It counts processor time, so the collector and the grid are included.

All times here come from a 32-thread virtual machine that was running other work, with a load average of 12 to 40 and no
cycle counters. One binary varied by up to 1.6 times between runs. Variants therefore ran side by side, and only a
difference that shows in every run counts. Bytes, allocations and fuel are exact.

| For each message | corvane before | after | stream before | after |
|---|---|---|---|---|
| Time, three runs (µs; one thread, `GOGC=400`) | 4.7, 4.8, 4.8 | 2.2, 2.5, 2.7 | 2.7, 3.1, 3.4 | 1.8, 1.9, 2.0 |
| The same at a quieter moment | 3.2, 3.7, 4.8 | 2.8, 3.0, 3.1 | 1.9, 2.5, 2.7 | 2.2, 2.3, 2.3 |
| Bytes allocated | 823 | 148 | 404 | 91 |
| Allocations | 4.9 | 0.9 | 4.5 | 1.4 |
| Fuel, before crossing bytes had a price | 1,546 | 1,126 | 1,201 | 902 |
| Live heap of the whole run (MB) | 270 | 225 | 172 | 135 |

The two rows of times disagree on the size of the gain, so they need measuring again on an idle machine. With eight warm
processes (`-bench Handler`, medians of nine) a message went from 2.3 to 1.9 µs in a stream, and from 2.4 to 1.7 µs in a sweep.

## Kept

**Objects that die in their step are freed by the VM** (`vm/reuse.go`). A message made four objects: its struct, the
telemetry array, the outgoing array and the copy of that. Reference counts would tax every register move, and an arena
for each step needs a barrier on every store. Three facts that the compiler can see are enough:

1. An array made inside an argument list has no other reference. `send` takes it without a copy, and a builtin that only
   reads it gives it back.
2. If a function only tests `m` and reads its fields, the struct from `m = recv()` is dead at the next `recv`.
3. So is the array in that struct, unless some read of `m.value` went anywhere but to such a builtin.

Freed objects go to a pool that all the cells of a shard share, so the next message gets memory that is still in the cache.
A program that keeps its messages just gets no reuse. The two marks involved are saved in checkpoints, which makes freeing
part of the semantics. It can then be subtracted from the memory account, so a census comes less often, and only the pool is
outside the semantics. In a real worker the collector's background marking fell to 2.7% of the profile.

A wrong free would be a replay divergence. 300 random programs that keep, borrow and pass on arrays run three ways: with
reuse, with the analysis switched off, and restored after every instruction into an empty pool. Six bugs were planted.
Five were caught at once. The sixth, a missed escape on the slow call path, needed a message to arrive right after the
escape, which the generator now arranges.

**Calls read their operands in place**, so arguments need no move instructions. `word.add` and its kin run inside the loop.
Fields are found by one word compare. Globals that are assigned once to a literal are constants. A thread holds its first frame.

**The handler keeps its counters in one array.** They were variables shared with the `at_exit` closure, and so one heap object each.

## Tried and dropped

Times are from `Fleet`, three runs each, side by side with the kept version (corvane 2.2 to 2.7 µs, stream 1.8 to 2.0 µs).

| Option | corvane | stream | Why not |
|---|---|---|---|
| Registers and code read without bounds checks | 2.2 to 3.2 | 1.7 to 2.3 | No gain that showed, and a validator bug would become memory corruption |
| Reading a thread's registers and objects just before it runs, to overlap the misses | 2.6 to 3.1 | 1.7 to 2.2 | No gain that showed. The one try on a real cluster met an overloaded machine, so it deserves another |
| Huge pages for the heap (`MADV_COLLAPSE`, which the kernel refused for some regions) | 2.9 to 3.1 | 1.8 to 2.3 | No gain that showed |
| Profile-guided compilation | 2.6 to 3.4 | 1.8 to 2.6 | No gain that showed |
| Copying arrays to bytes with `memmove` | not timed | | It needs the processor's byte order, which pure packages may not ask for |
| A shorter `mix` | not built | | A round is a chain of 13 cycles: an addition, three shifts with xor, two products. The addition sits between the two shifts that could otherwise merge |

Wrong guesses:

- That allocation was most of the cost. Removing four fifths of it took a fifth to a quarter off a warm message. The profile is now
  flat: the interpreter's loop has 23%, and nothing else has over 4%.
- That indirect jumps were slow on this machine, as a simple instruction takes 6 ns. An indirect call takes 2.2 to 2.5 ns, and a direct one 1.7.
- That the `wide` job ran out of fuel. At its peak it needs under a quarter of its allowance.

What is left in a real worker is mostly cache misses, as a shard's goroutine wakes on any core: the thread, its
registers, the tally, and the header and one word of the state. They come to about a third of the time outside `mix`.

## Long waits

**Checkpoints.** Saving all of corvane (121 MB) allocated 633 MB, in buffers that kept growing. A cell was saved in one
piece, and so was the shard's `proto.Marshal`. Now a `cell.Saver` writes a slice's worth of processes at a time into
one reused buffer, and the pieces are joined a slice at a time too. It allocates 260 MB, and took 317 ms where it had taken 563.
Still in one piece: a single process, and allocating the joined buffer. With all of corvane in one Set, and not in 32, the longest
`Run` was 86 ms (125 before).

**The `wide` class** had a route p99 of about 570 ms in an earlier run. It is one cell of 4,700 processes that needs about half a core
of real time, so any pause takes as long again to work off. The pauses were saving its 10 MB, joining and hashing the shard's checkpoint, and
writing 4,700 fault records through protobuf's reflection. The first two now run in slices or have been shortened, and those records are packed by hand.

| corvane for 24 s, load average 10 to 35 | Checkpoints | `wide` p99 | Worst 5 s | Longest (ms) | Cores outside the journal nodes |
|---|---|---|---|---|---|
| Before | every 30 s | 101 | 235 | 235 | 7.4 |
| After | every 10 s | 128 | 140 | 164 | 6.3 |

These are single runs, and other parts of the system changed between them. **The class is still far from 20 ms.** A traced run, at a load
average of 80, showed the wide cell's shard busy for 96 to 275 ms at a checkpoint that costs 20 million fuel, with single slices of up to
149 ms. The likely cause is fresh memory: every shard allocates twice its state at the same instant. The next steps are to hand the
pieces to the uploader without joining them, and to save the processes that have mail first, so that the cell can run during its save. The first was [taken later](shard.md#checkpoints-without-a-burst).

**Light and heavy cells.** Plain round-robin made a light cell wait one slice for each heavy one. A cell that has used up a slice now
waits in a second queue until it has caught up. That queue, and saving, get one turn after at most two slices of light work.

**Long operations.** `mix(x, rounds)` was one instruction of up to a second, and a legal workload can ask for that. Above 32,768
rounds it now runs as a loop in the prelude, 0.1 ms at a time. Lowering the limit for every operation was rejected: it would
refuse to sort a million numbers. So a huge sort, a huge array operation or the census of millions of objects could still hold a shard for
a second or two. [Suspending them](hostile-jobs.md#long-operations) has since ended that.

**Memory that stays over the limit** makes every use of the machine take a census. The cell already ends the job at the first
such failure of an input or a restart, and skips the remaining `at_exit` functions. A test now holds that: ending with 2,000 processes
may cost at most twice the fuel of ending with 2.

## Splitting the benchmark's jobs

A legal workload may give one process 60% of a core. The layout divided a job's total by half a core and kept pairs of processes together,
so two such pipeline stages, or a loop's head and its only partner, shared a part that earns one core at most. It now estimates the
busiest part, and takes the fewest parts that bring it under 0.45 of a core, splitting pairs if need be. A `mix` round costs 3 fuel and
not 4. A test runs every shape at 60%, with 2,000 rounds and 256-byte messages, and checks each part's fuel.
It first offered few inputs, all in one epoch. Once crossing bytes had a price, it failed on sampling noise and then on the price of a surge,
so it now offers 100 inputs for each process, at the class's own rate. Its limit of one core never changed.

The format's limit counts only `mix`. A process at 60% with few rounds, or with large messages that cross parts at 16 fuel a byte,
needs more than a core for the rest, and no layout can help it.

## A second look at the cell's random runs

The generator fell through from "fault" to "finish" while no window had been granted, so a job was told to finish six times as
often as meant in those epochs. With that fixed, ten seeds deliver 1,773 messages between processes and 574 calls, up from 1,389 and 379. Nothing
checked what the runs reach, so a test now requires ten of each of 24 kinds of event. They also got a process that keeps no messages,
as none of the others allowed reuse.
