# A faster inner loop, overlapping mixes, and new prices

## The problem

[An earlier round](message-cost.md) left a corvane message at about 2.5 µs besides its `mix` rounds, which average 2 µs more.
The aim was 1 µs besides `mix`. **It is not met.** A whole message now takes about 30% less, and two thirds of that gain come from `mix`.

`go test ./internal/lab/bench/traffic -bench Fleet -cpu 1` with `GOGC=200`, three runs, in µs of processor time for each message.
The two versions shared one processor, on a machine with a load average of 80 to 100, so only the ratios carry over.

| | Before | After | Fuel | Allocations |
|---|---|---|---|---|
| corvane, all rounds | 6.4, 5.5, 5.5 | 4.4, 4.2, 3.5 | 2,922 → 2,478 | 0.94 → 0.61 |
| corvane, one round | 3.9, 3.2, 3.3 | 3.3, 2.5, 2.6 | 1,361 → 917 | 0.94 → 0.61 |
| stream, one round | 3.1, 2.3, 2.1 | 2.6, 2.0, 2.0 | 902 → 793 | 1.44 → 1.37 |

The fleet is one shard that gets 10 ms of inputs at a time, which is the best case for overlapping. No whole cluster was timed.

## How to measure on this machine

Ordinary code ran at one of two speeds, a factor of 1.9 apart, while a chain of `mix` always took 3.8 to 4.1 ns a round. That fits a
processor whose other hardware thread is sometimes busy. It explains the "6 ns for an instruction" of the earlier round, and why running
variants side by side, on different processors, had shown nothing. The first such comparison here made the new loop look 1.5 to 2 times slower than the old.

Two methods worked. Small programs ran 200 times in turn on one processor, and the fifth-fastest run counts. Changes to the fleet were
switched on and off at random between epochs of one process, which resolves about 3%.

## The inner loop

The old loop made calls, and no Go register survives one, so it saved four variables before every instruction. It also checked bounds and
recomputed an address for each operand. Linking now makes a second form of the code (`vm/quicken.go`), with operands as byte offsets, jumps as distances, and
the price and any int constant inside the instruction. The loop that runs it calls nothing. The saved form, and the numbering of instructions, are unchanged.

Operands are followed unchecked, which the earlier round had rejected. The translation now checks each one again as it makes the offset, so memory
safety does not rest on the validator alone. A decoded program takes 56 bytes an instruction, where it took 24.

| µs, best case | Before | After |
|---|---|---|
| 100,000 simple instructions | 263 | 173 |
| 20,000 rounds of int arithmetic | 235 | 157 |
| 20,000 rounds of float arithmetic | 260 | 217 |
| Loops over a list of floats, with comparisons and mixed arithmetic | 774 | 204 |
| Comparing characters | 968 | 551 |
| `fib(19)` | 669 | 564 |
| 20,000 calls of a builtin | 276 | 274 |
| 5,000 formatted keys into a dict | 982 | 979 |

The large gains are cases that used to leave the loop: iterating over a list, comparing floats, and an int times a float. A test runs each
operator on 38 edge values, in pairs, with and without the short cuts.

| Step | Result |
|---|---|
| A loop without calls that still counted instructions by index | Simple instructions 206 µs, but builtins 380: entering the loop reloaded its state |
| Carrying a pointer to the instruction, and passing the state in registers | 169 and 278. Kept |
| One outer loop in place of two | Functions 519 µs, builtins 376. Dropped |
| Storing a value's pointer only if it differs, which skips the write barrier | 0 to 9% on small programs, nothing that showed in the fleet. Kept |

The wrong guess was that 1 ns an instruction was within reach. A bare Go `switch` takes 0.9 ns a case here, so 1.7 ns leaves little to gain. And the
loop was only a sixth of a warm message. The rest is some forty functions, of which none but the call of a builtin has 4%.

## Overlapping mixes

**This was removed later**, with the two instructions for `mix`, as only the benchmark's program gained from it. The code is in
[experiments/overlapping-mixes.patch](experiments/overlapping-mixes.patch). Those instructions had set a price, so jobs of semantics 1 still pay it, outside the inner loop.

A round of `mix` is a chain of 13 cycles in which the processor is mostly idle. Four chains take little longer than one. But a handler needs its
result at once, so the independent work has to come from other cells.

| Option | Verdict |
|---|---|
| A pending result inside the VM | Not built. Saving, the census and the debugger would all have to finish it first. |
| Other processes of the same cell | Not built. A step's records must follow its delivery, so this changes the semantics or needs speculation. It would help `wide` and `sweep`. |
| Pause **before** the instruction, as a lack of fuel would, and keep the progress as a note | Chosen. The note says only how far the mix of one number has come, so it is true whoever uses it, and losing it is harmless. |

A shard lets up to four cells pause like that (`shard/overlap.go`), runs their chains until the shortest ends, and carries on with that cell. Mixes under
64 rounds do not pause, nor does a cell that has no company. With all rounds, the median message went from 6.4 to 4.8 µs in one run, and from 5.4 to 3.7 in another.

This helps only programs that spend their time in long scalar mixes, as the benchmark's do by definition. A researcher's own
arithmetic gains nothing from it. A shard with one busy cell gains nothing either, so the gain grows with load, and is largest in replay.

Scheduling was the hard part. In the first version, a heavy cell that paused was joined by others with turns of their own. A new test of six endless
cells, two of which never mix, gave one of them 3% of the fuel and another 35%. Up to four heavy cells now share one slice, whether or not they
mix, and the largest share is 24%. Light cells still wait for one slice. The cell's random runs now mix too, and caught a planted error in the overlapped loop at the first seed.

## Cache misses

Waking a process misses on the process, its thread, and about nine lines of registers, one after another. Medians in ns, from two runs each:

| Read before a process runs | corvane | |
|---|---|---|
| Nothing | 2,011 and 2,864 | |
| Its registers | 2,006 and 2,715 | |
| The registers of the next eight ready processes | 1,915 and 2,578 | Kept |
| Those, and the headers of their arrays | 2,015 and 2,730 | Those misses were already overlapping with others |

| Also dropped | Result |
|---|---|
| Reading all processes of a small cell at each batch of results | corvane 2,385 → 2,420 and 2,434 → 2,511; stream 1,950 → 1,822 and 1,895 → 1,800. Not worth a second mechanism |
| The handler's tally and state in one array | corvane 1,833 → 1,878 and 2,078 → 2,194 |
| Huge pages, again | 5,031, 2,828 and 2,845 against 4,169, 2,581 and 2,675, with the cost of making them |

The patches are in `experiments/warming/`. They hold the switch between variants, and are records, not finished code.

## Prices

The [review](review.md) found legal workloads that starve. Crossing bytes cost 17 fuel to keep one job from flooding a lane. Since then,
[back-pressure](hostile-jobs.md) bounds what a cell can have ahead of others, so the price can follow the cost.

| Fuel | Before | After | Real cost |
|---|---|---|---|
| A simple instruction | 3 | 2 | 1.7 ns |
| An element of a new array, or 8 bytes of an input, up to 64 KiB | 4 | 2 | 0.7 ns for zeros |
| Encoding or fingerprinting such an element | 4 | 1 | 1.5 ns, with a copy |
| A byte to another part | 17 | 3 | 3.3 to 4.2 ns on each replica |
| A byte beyond the steady share of an epoch | 65, past 512 KiB | 65, past 1 MiB | |

Arrays of up to 64 KiB are now reused, where the limit was 4 KiB. A default job can now send about 100 MB a second for good, where it could send 30.
The hostile audit's storm of crossings was not timed again with that.

Cores of fuel that the busiest part needs when one process does 60% of a core of rounds. A part earns 1. The review's figures are in brackets.

| Rounds | Bytes | Stream | Loop, sweep | Pipeline, wide |
|---|---|---|---|---|
| 100 | 64 | 1.5–1.7 (1.7–1.9) | 2.2–3.3 (3.0–6.4) | 3.3–3.8 (5.0–5.8) |
| 500 | 64 | 0.7–0.8 (0.7–0.8) | 0.8–1.0 (1.2–1.4) | 1.0–1.1 (1.3–1.5) |
| 2,000 | 256 | 0.5–0.6 (0.6) | 0.6 (0.9) | 0.6–0.7 (0.9–1.0) |
| 2,000 | 1,024 | 0.6 (0.7) | 0.8 (1.0–1.1) | 0.8–0.9 (2.2–3.3) |
| 2,000 | 8,192 | 1.0 (1.3) | 1.5–1.6 (2.1–2.3) | 25–34 (6.1–31) |
| 20,000 | 8,192 | 0.6 (0.6) | 0.7 (0.9–1.0) | 0.7 (1.5–2.1) |

What is still over 1 is beyond this machine too. Fuel for a message is already below its real time, so with 500 rounds or fewer the process needs
more than a real core. With 2,000 rounds and 8 KiB it would send 600 MB a second, twice what a lane carries; or unsplit, two such processes share one thread.
The test of this now tries four points, not one.

## Next

In a loaded worker, the inner loop with the mixes that found no company took 22%, overlapped mixes 13%, the kernel 9%, and nothing else 3%.
What remains to try is overlap within one cell, and reusing the memory of an input's bytes, which is 8% of a stream message.
