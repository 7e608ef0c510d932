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

## Calls, pairs and loops

Eight more programs, written as a researcher would, showed that the first ten had flattered us: five of them lost clearly, by up to five times.

| Cost | Change | Changes fuel? |
|---|---|---|
| A call or return left the inner loop twice | Both happen in it, with no call in Go, if the stack has room. So do unpacking, appending, negative indexes, and constant keys of small dicts. | No |
| Defaults and keywords went through the general binding | A short path, which declines whatever would fail | No |
| An allocation takes about 35 ns | Pairs of numbers and short strings come four to a block. A dict literal holds its first entries. A comprehension without a filter is sized by its loop. | No |
| `zip`, `enumerate` and `items` made a tuple for each round of a loop | A loop that unpacks them goes through one flat list | Yes, in semantics 2 |

Lazy iterators would spare the flat list too, but a loop may change what it goes through, and they would be a new kind of saved value.
Freeing the tuples unseen was rejected: a stale register can still hold one, and is saved.
A test runs programs with and without the new cases of the inner loop, and compares fuel and saved state after every slice.

Shares of CPython 3.11's processor time, on a loaded machine. "Before" is two runs and "after" three, not in turn.

| Program | Before | After |
|---|---|---|
| The three that were reported: numbers, word count, sorts | 0.35, 0.20; 1.27, 0.82; 0.19, 0.35 | 0.26 to 0.42; 0.69 to 0.81; 0.27 to 0.30 |
| `calls` | 1.80, 1.23 | 0.49 to 0.97 |
| `records` | 1.05, 1.10 | 0.76 to 0.88 |
| `expectation` | 1.86, 3.10 | 0.57 to 0.82 |
| `descent` | 0.93, 1.11 | 0.38 to 0.60 |
| `keywords` | 1.59, 1.68 | 0.93 to 0.96 |
| `stack` | 1.17, 0.99 | 0.84 to 0.99 |
| `int_keys` | 0.84, 0.88 | 0.80 to **1.22** |
| `grouping` | 1.07, 1.26 | **1.17 to 1.19** |
| `parsing` | 1.16, 1.22 | **1.07 to 1.33** |
| `trees` | 1.92, 2.26 | **1.29 to 1.40** |
| `search` | 2.39, 1.75 | **1.22 to 1.65** |
| `matrices` | 4.33, 5.16 | **1.17 to 2.10** |

The other six took 0.27 to 0.77. What still loses spends a third of its time allocating. CPython also makes a constant of a literal such as `(0, 1)`, which we do not.
