# Catching up with CPython on dicts and strings

## The problem

The inner loop had been tuned on the benchmark's arithmetic. Researchers' programs count bit strings in dicts and build circuits as text,
and such code took 2.2 times as long as CPython 3.11. Fuel matters as much as time, since a long job is paced by it.

## What was slow

No function had over 5% of the profile. The cost lay in layers.

| Cost | Change |
|---|---|
| A regular expression for each `%.6f` or `{:010b}` | Read by hand |
| Each formatted string grew a buffer, and was then copied | Built in the goroutine's scratch buffer, and copied once |
| A lookup hashed, probed and compared through general functions that each charged fuel | One pass and one charge for ints, short strings and short tuples. A constant key is hashed at linking. |
| Each instruction that left the inner loop was decoded again, and a method's call went through three tables | Short cuts, which run from the instruction's quick form |
| An allocation for each short string | Strings of up to 16 bytes share blocks of 32 |
| A merge sort through the general comparison | A radix sort, for keys that are all ints, all floats or all short strings |
| `"..." % (a, b)` made a tuple | The two instructions run as one |

Semantics 1 must spend the same fuel at the same points, even in an operation that fails halfway. Mirroring its charges in the quick forms would have kept most
of their cost. So they are for semantics 2 alone, with their own prices, and fall back on the general code that both versions share. A test runs awkward
programs under both and compares the results, and the release's corpus, with 3,000 scrambled formats added, holds the shared code to the old answers.

## Not done

| Idea | Why not |
|---|---|
| Larger blocks for short strings, or pieces that point into their parent | One live string keeps its whole block, so real memory could be many times what is counted |
| Calls from the inner loop | Any call there slows every instruction, as [measured before](interpreter-and-overlap.md#the-inner-loop) |
| Freeing dead tuples and dicts at once | It needs the proofs that [arrays have](message-cost.md). It is the next step: CPython reuses memory that is still in the cache, and Go's allocator does not. |

The first price for lookups dropped the charge for cache misses below 131,072 entries. A dict of 100,000 strings then took 10 ns for each unit of fuel
on a loaded machine, where 3 is our bound. The charge now rises in three steps.

## Results

[performance-parts.md](../docs/performance-parts.md#programs) has the figures.
