# A late retry to a job that had ended

**How it showed.** A message that was repeated after ten minutes was saved again, and logged as both delivered and rejected. With `wait_ms`, it was told that the job had never replied. A late retry of `Continue` was told to use a new request id.

**Found by.** A tester of the second release.

**Cause.** A lane forgets an ended job's idle sessions, horizon and all. `Continue` asked only the grid for its earlier attempt.

**Fix.** For a job that has ended and is over five minutes old, the gateway first searches the cell's inputs, as it does at a horizon. A gateway that has missed changes forgets which jobs it took to be running. `Continue` asks the catalog too.

**Tests.** `TestALateRetryToAnEndedJobIsNotSavedAgain`, `TestALateRetryOfContinueBorrowsAsFarAsTheFirstAttempt`.

**Cost.** A message to such a job waits for that search, and is refused if it takes over 2 s.
