# Changing the rules without changing the past

## The problem

The first release's semantics version was only two constants. Raising them made all 12 golden jobs report a false divergence. And the golden journal
guarded less than we thought: four of six altered constants (`fuelSurgeByte`, `fuelSharer`, `maxTracedFrames`, `leftOneIn`) passed every test.

## What to record

| Option | Verdict |
|---|---|
| Longer runs of a real cluster | They cannot wait out an hour's timer, or meet a limit to the nanosecond. Kept for stored formats only. |
| Expected output beside each unit test | Whoever changes a rule would update it in the same commit |
| **Tapes**: the inputs of the grid or of one lane's cells, with what the release made of each epoch | Chosen |

`scripts/record-corpus` takes the release from git, adds a recorder to its tests, and keeps their inputs. That reuses its transcripts, random lanes and
program generators. We added sweeps of every builtin and operator over arguments of every kind, and cases on both sides of each limit. The release then plays each tape,
and two checksums an epoch are kept: of records, decisions and crossings, and of the checkpoint. The checkpoint is what shows a changed price, as it holds the fuel used.
The 390 tapes take under 1 MB.

Playing them reaches these shares of the statements of the release's machines. Each tape is played straight, and most again with restores, an observer and queries,
whose answers are not compared.

| `vm` | `vm` without its compiler, which no replay runs | `cell` | `grid` |
|---|---|---|---|
| 90.6% | 95.2% | 94.2% | 96.1% |

A separate test compiles every program of the corpus again, to the same bytes.

The first sweep of the library ran out of memory before its first case, and the tests passed. The recorder now insists that a sweep reaches its end.

## Testing the corpus

`go run ./test/golden/mutate` changes one number at a time: every named constant, and every number written in a price. The first run caught 208 of 261.
Of the 53 survivors, ten were real gaps in the corpus, such as a long literal in a checkpoint. One was a case of ours that missed its target: a short movable
window slipped into the hole before the queue, so `longestLeft` was never consulted. Coverage had shown none of these.

The corpus now catches 222 numbers of semantics 1, and `survivors.txt` explains the other 39. Most of those size a pool or pace work, and are no rules. Three
are real limits that no tape reaches: a million live jobs, and the most registers and instructions of a function. Most numbers are caught when raised by 1; budgets
in bytes or fuel only when doubled.

## What a running job keeps

A job cannot change its prices in mid-step and keep its saved state comparable, and its bytecode names its library.

| Option | Verdict |
|---|---|
| All follows the epoch | Every new price or builtin would need a rule for threads that are paused inside the old one |
| The version in the job's start, saved in each cell | A new field in every checkpoint, and the compiler would still need to know the version |
| **The version in its bytecode** | Chosen. It was already there, as in the saved machine, so checkpoints of semantics 1 keep their bytes. |

The gateway compiles under the version of the newest topology that it knows. The seal that admits the job comes after that topology's record, so the bytecode is never ahead
of the rules in force. If it ever were, the job fails in the very words that the first release would use, so that copies of both still agree.
The program's hash changes with the version, so a retried submission is compared under each.

All else in a cell, and all in the grid, follows the epoch. The grid's checkpoint names its version when that is not 1.

## Unknown versions

Each reader of seals was meant to check the version, and the one that rebuilds the catalog did not. Reading a seal now fails by itself, so none can forget.
