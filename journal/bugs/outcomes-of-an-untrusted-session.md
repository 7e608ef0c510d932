# Outcomes of an untrusted session were returned as sound

**How it showed.** `Batch.result()` and Qiskit's `result()` returned the outcomes of a job that was marked with a mismatch, though `job.result()` raises.

**Found by.** The author of the fix for [waiting for an untrusted job](waiting-passed-an-untrusted-job.md), by reading. A tester confirmed it with a test.

**Cause.** Neither looked at the job's status.

**Fix.** Both raise if the status that was last read has the mark, and so does the end of a session's `with` block, which reads it. `so_far()` still gives the outcomes.

**Test.** `test_outcomes_that_a_faulty_worker_touched_are_not_returned_as_sound`.

**Cost.** None. An outcome that is read [before the mark is made](a-wrong-reply-takes-effect-first.md) is returned.
