# A continuation used up its restarts

**How it showed.** A job succeeded, though one process had failed now and then. Its unchanged continuation failed.

**Found by.** A review of generated continuations (by a model), and then a test.

**Cause.** Borrowed outcomes come at once, so failures that waits for devices had kept apart fell within the supervisor's `within`.

**Fix.** From semantics 5, each borrowed outcome clears the count of its process's highest supervisor. The loan bounds how often.

**Test.** `TestBorrowedOutcomesThatComeAtOnceUseUpNoRestarts`.

**Cost.** The continuation of a job that did use up its restarts gets a new round of them, on real device time.

**What is left.** A loan has no times, so a lower supervisor can still give up sooner than in the job, and processes can meet in another order.
