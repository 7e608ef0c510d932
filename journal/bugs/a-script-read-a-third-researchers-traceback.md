# A script read a third researcher's traceback

**How it showed.** A job's token listed the faults of jobs that were only shared with its owner, with their errors.

**Found by.** An independent tester (a model).

**Cause.** The list took the token for its owner.

**Fix.** A job's token gets the detail of a program's fault only if that job is its owner's.

**Test.** `TestAScriptReadsNoTracebackOfAJobThatIsSharedWithItsOwner`. `TestEveryMethodIsOpenToJustItsCallers` tries each method with nine kinds of caller, and fails for one that it does not list.

**Cost.** It still sees the ids of those jobs.
