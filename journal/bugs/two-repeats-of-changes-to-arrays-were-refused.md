# Two repeats of changes to arrays were refused

**How it showed.** An unchanged `RetryArray` got `already_exists` once the old array had been tagged, shared or held, with the advice to use a new request id. That would run the failed items twice.
And an unchanged `Share` of an array, with its revision, said that the array was not shared, though it was.

**Found by.** An independent tester (a model).

**Cause.** A retry asks for the old array's present tags, and those were compared with the job's. And a change to an array counted as made only if that very request had saved it.

**Fix.** A retry's tags, sharing, hold and project are not compared, as for a continuation. `Share` succeeds if the array's next revision is that share. Its refusal no longer says what an earlier try has done.
`AmendJob` still answers as stale: clients first try revision 0, so a repeat cannot be told from a new wish to reach a member that differs.

**Tests.** `TestARepeatedRetryGetsItsArrayAfterTheOldOneHasChanged` and `TestARepeatedShareOfAnArraySucceedsUntilItIsUndone`.

**Cost.** None.
