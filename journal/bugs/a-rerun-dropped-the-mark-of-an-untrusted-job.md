# A rerun dropped the mark of an untrusted job

**How it showed.** `reprise commands` and `reprise rerun` succeeded without a word on a job that a faulty worker had touched, though an outcome may be that of another command. `rerun --continue` lent such outcomes to a new job, which bore no mark.

**Found by.** A tester, who suspected it; a test confirmed it.

**Cause.** A recording never looked at its job's `mismatch`.

**Fix.** A rerun or continuation of an untrusted job is refused. Its commands are all listed, since they show what the devices did, and the list then ends with the same error, `failed_precondition`. That holds for every client, and for evidence that bears the mark.

**Test.** `TestStatusAndVerifySayThatAFaultyWorkerTouchedAJob` and `TestAnUntrustedJobsListEndsWithThatAndNothingRunsOnItsOutcomes`.

**Cost.** `commands --out` and Python's `Evidence.commands` give only the error for such a job; `--json` has the list. A continuation that began before its source was marked shows the mark to whoever may read the source, also in lists (`TestAListShowsThatMarkToo`), which look up the source of each continuation from before the fourth release.
