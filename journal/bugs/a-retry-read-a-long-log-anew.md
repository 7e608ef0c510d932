# A retry read a long log anew

**How it showed.** A `Send` with `wait_ms` and no `after_epoch` was repeated to a job that had replied two million times. Each of 15 tries timed out.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Only the log says which reply was the first, and each try read it from the job's start.

**Fix.** A node remembers how far it has read for each question, and the next try goes on from there.

**Test.** `TestARetryReadsOnWhereTheLastGaveUp`.

**Limit.** It can still take several tries, and each node reads for itself. `after_epoch` spares that.
