# In a continuation, a child drew other random numbers

**How it showed.** Two processes each spawned a child, one after a sleep and one after its commands. In a continuation of the unchanged program the children swapped their random numbers, so the result differed.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A stream follows from the pid, and pids from the order of spawning. Borrowed outcomes come at once, which changes that order.

**Fix.** The loan also has the stream of each child that drew in the rerun, by the child's lineage. A process whose own stream has been lent to another gets a new one, so no two share one.

Numbering every stream by lineage would have needed no loan. But it would change the numbers of all seeded jobs at an upgrade, and of every continuation of an earlier job.

**Tests.** `TestAChildKeepsItsRandomNumbersInAContinuation`, `TestNoTwoProcessesOfAContinuationShareAStream` and `TestManyChildrenKeepTheirRandomNumbers`.

**Cost.** About 100 bytes of the loan for each such child. Under semantics 3, a cell that holds a loan saves two more lists. Pids still go by the order of spawning.
