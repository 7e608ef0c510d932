# A breakpoint missed spawned workers

**How it showed.** `--at-line` never stopped in a worker begun by `spawn` or `forkserver`, and said that the script had made no stop.

**Found by.** An independent tester (a model).

**Cause.** Only the first process set the breakpoints, and only forked ones shared its note of the stops.

**Fix.** A spawned process sets them before it imports the script. The note is a mapped file in the host's folder.

**Test.** `test_a_line_is_stopped_at_in_a_worker_that_was_not_forked`

**Cost and limits.** A breakpoint that is set or cleared at the prompt does not reach a worker that is spawned later.
