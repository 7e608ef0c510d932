# A swept file was archived again

**How it showed.** A test once waited in vain for expired objects to be deleted. Its output did not say which, so the cause is by reading.

**Found by.** `TestKeptJobsOutliveTheHorizonTheirDisksAndTheirCluster`, on a busy machine.

**Cause.** A segment takes with it the files that were claimed shortly before it. A node that had yet to hear of the horizon's record wrote again one that the sweep had just deleted, and that stayed until the next move.

**Fix.** A node that pins a file under a later record than it knows reads that record first.

**Test.** `TestASweptFileIsNotArchivedAgainByANodeThatHasYetToHearOfTheRecord`.
