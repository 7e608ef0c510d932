# Freezing a release after work has gone on from it

## The problem

00ee13eb was released with semantics 6, but no fixture pinned those rules, and the changelog still called them unreleased. So the next stretch of work changed them in place, and every test passed.
An independent tester (a model) showed what users would have met. Evidence that the release had verified no longer did. In a rolling upgrade, the first new leader marked a crossing with a new bit, and all three old workers stopped.

## What had changed

The difference was read whole for `core` and `proto`, and for the stored formats and the Python client. Searching for new predicates would have missed half of it.

| Change | How it hid | Now |
|---|---|---|
| Eight rules | New predicates, each `>= 6` | `>= 7` |
| `run` took `timed` | It was added to an existing predicate's list of parameters, which errors quote. | Its own language |
| An undone `recv` kept its timeout | No predicate | `KeepsUndoneDeadlines` |
| Windows of an agent without terms were outwaited | One condition was swapped for an existing predicate. | `OutwaitsAnyPredecessor` |
| `Claim.outwaits_windows` | The field was deleted, so old journals lost its effect. | It is back, and agents set it. |
| Notebooks and packages | They asked whether the semantics were before 6. | They wait for 7. |
| Four changes in what the Python client shows or sends | They were kept from edition 0 only, and the release wrote 1. | [Edition](editions.md) 2. Each use names its edition. |
| The fence against old journal nodes | Both builds spoke `reprise-mesh/4`, so it could not tell them apart. | `/5`, and the fence knows each protocol's semantics. |

New fields and messages between nodes are hints that an old node skips, so they apply at once.

## Options for the fifth release

| Option | Verdict |
|---|---|
| Run only beside 00ee13eb, as the design says | Not yet. Bugs of the upgrade from 794c98bf were still open, and a cluster of 00ee13eb that was never finalized would need a full stop. |
| Switch from 5 to 6, and then to 7 | Not built. It is a second irreversible step, and no node that could use the stage between is left by then. |
| **Serve 5, 6 or 7, and switch straight to 7** | Chosen. `rules.Oldest` is the floor, and nothing else needed to know. It doubles the rolling tests, which run side by side. [That has since ended](ending-a-protocol.md). |

## How it was checked

- The fixtures were recorded with 00ee13eb's own code. Its folder has lists, a drain, a handover, a standby's claim and a jump of 45 s. A further archive died beside a stalled lane, and a restore must end where that release's did.
- Six of the moved predicates were each put back to 6, and the corpus failed each time, in 10 to 116 tests. The other four decide only what a leader writes or sends.
- Once, 2,286 more tapes were recorded with the release and played here, with no difference: 2,000 random lanes of the grid, and the lanes of the cells' own tests. That also covers the faster snapshots, which claim the same prices.
- A loaded cluster of each release rolls forward, back and forward, and is finalized. 300 simulated seeds went from 6 to 7 amid faults, some with standbys, arrays and schedules.
- Of 20 runs of the rolling test on four cores, one failed: a full CI shared those cores, and the cluster held a job up for 1.2 s. `scripts/test` gives that test the machine.

## What is left

A script that the old command submits after the switch runs with the new client and the old job's program, which cannot limit a Qiskit job's time. By reading, `max_execution_time` then has no effect.

## The lesson

The step that pins a release came "after each release", when nobody is looking. A release is only safe from the next change once its fixtures are in the tree, so `scripts/record-corpus --new` belongs before it.
