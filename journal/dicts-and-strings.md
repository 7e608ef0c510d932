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

[measurements.md](measurements.md#programs) has the figures for our own programs. **Not all beat CPython.** Code that mostly makes small
containers, and plain recursion, still lose. No quiet machine was free, so old and new ran in turn on a loaded one. These are medians of seven, as shares of CPython's processor time:

| Program | Before | After | After, with Go's default pace of collection |
|---|---|---|---|
| The word count that was reported | 2.03 | 0.97 (0.51 to 1.52), and 0.90 in nine more runs | 1.59 |
| The sorts that came with it | 0.84 | 0.44 | 0.76 |
| `shot_counts` | 1.75 | 0.54 | 0.49 |
| `circuit_text` | 2.22 | 0.80 | 0.77 |
| `ranking` | 1.69 | 0.80 | 1.68 |
| `parsing` | 1.44 | 1.50 | 2.00 |
| `grouping` | 1.64 | 1.75 | 2.41 |

The fastest run of `parsing` fell from 360 to 258 ms, which the medians do not show. Scattering small objects over a million-element list took 4.2 ns for each unit of fuel
under that load, which is over our bound of 3. Without its instructions for `mix`, the benchmark's handler pays 581 fuel for a message, where it paid 541.
