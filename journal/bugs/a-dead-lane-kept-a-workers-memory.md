# A dead lane kept the memory that another lane's job waited for

**How it showed.** A busy job of 220 MiB in lane 2 took turns in memory with one of 130 MiB in lane 1, which answered within about a second. Once lane 2 had no majority, it never answered.

**Found by.** An independent tester (a model).

**Cause.** Only one cell may pass a worker's share, and the others wait until it has left for the disk. It left only between two epochs, and a lane that is down ends none.

**Fix.** After a second without a marker, a cell that has settled leaves within its epoch. It keeps its open block, and is loaded again to take an input or to close the epoch. Reruns already shelved cells in this way.

| Option | Why not |
|---|---|
| Leave within any epoch | Each departure would cost a second trip, only to close the block. |
| Drop the dead lane's copies | They hold its uncommitted entries and its replies, and would have to start from a checkpoint. |
| Let a second cell pass the share | Each dead lane would add a quarter of the worker's memory. |

**Test.** `TestACellOfALaneThatIsDownGivesUpItsMemory`, `TestCellsThatTakeTurnsWithinAnEpochGiveTheSameOutputs`, and `TestShelvingACellWithinAnEpochChangesNothing`, which takes random jobs through a file before every input.

**Cost.** None while markers come. A lane that dies between two pieces of one epoch's decisions, which takes over 48 MB of them, still runs no cell, and so frees none.
