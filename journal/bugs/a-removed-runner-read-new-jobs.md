# A removed runner read and cancelled new jobs

**How it showed.** A runner was removed or revoked while it was silent. The secret in its memory then read, downloaded and cancelled a script that was submitted later.

**Found by.** An independent tester (a model).

**Cause.** The pool never heard of removals, placed scripts on that runner, and a job's token counted from the placement on.

**Fix.** A job's token counts only once the runner has reported the turn, which takes a valid certificate. The control lane's leader also ends the turns of a runner in the entry that removes or revokes it.

**Test.** `TestARunnersSecretGetsNoJobWhoseTurnItHasNotReported`, `TestABarredRunnerLosesItsScriptsAtOnceAndGetsNoMore`, and `test_a_revoked_runner_loses_its_script_at_once` in `python/tests/test_runner_ends.py`.

**Cost and limits.** It takes semantics 5. A runner that a new authority leaves behind keeps the scripts that it already had for 6 s.
