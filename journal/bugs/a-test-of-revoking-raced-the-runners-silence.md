# A test of revoking raced the runner's silence

**How it showed.** `test_a_revoked_runner_loses_its_script_at_once` failed in two of five full runs. The grid's log never said that the runner "was removed or revoked".

**Found by.** Continuous integration.

**A wrong guess.** After the first failure we supposed that the log lagged behind the job's status, and made the test wait for the line. We had not reproduced the failure. It came back in the next run, after a minute's wait.

**Cause.** The test was wrong. It stopped the runner and then ran a plain `reprise cluster revoke`, which by design waits until the node shows its new key or is down. In twelve timed runs the revocation came 5.15 to 5.35 s after the turn began. The grid gives up a silent runner after five to six seconds, and the two raced. So the test had never shown "at once", even when it passed.

**Fix.** The test revokes with `--no-wait`. It again reads the log only once, through the epoch of a new checkpoint, as a second reader (a model) advised. A stall of four seconds before the revocation would still fail it. The product is unchanged.

**Lesson.** Print the times of a failing test's steps before changing it. That took three minutes, and the guess cost a whole run.
