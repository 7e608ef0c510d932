# Exact loans

**The problem.** Under semantics 3 a command took its own process's next outcome, or else the first equal one of any process. So [a process could take another's outcome](bugs/a-continuation-took-anothers-outcome.md),
and the bar that limited this made others measure again. The cell cannot tell a pool, whose tasks change hands, from two processes that each want their own sample. Only the researcher knows.

| Option | Another's outcome | An unchanged pool of two workers borrows |
|---|---|---|
| Its own, or else any | Taken in silence | 4 of 4 |
| Only by process, position, device and request | Never | 1 of 4, and reports 3 unused |
| Only by device and request | By definition | 4 of 4 |

**The choice.** The second, because its failure costs device time and is reported, while the others' changes an answer. The third was built as an option and removed:
it made two kinds of loan, and a pool borrows everything once each worker has a fixed share of the tasks.

**What failed.** Exactness was first applied to stand-ins too. A process that had queued more windows than it used then waited for a real one while its stand-ins ran out. A stand-in is no outcome, so its rule stayed.

An outcome whose position has passed is kept without its items. So the count of unused ones needs no new field in a checkpoint.

## Second reading

With every command alike, each process got its own outcomes across restarts, refused commands, and single and joint windows that were still pending. On a real cluster, a job that lost a window and saw three
calibrations gave the same result and settings in a rerun and a continuation.

The tests of pools had kept their old promise only through the removed option. They now demand the reverse: a task that changes hands runs on the device, and its outcome counts as unused.
