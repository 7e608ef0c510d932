# A window that ran out before its agent's restart waited a minute

**How it showed.** A provider was killed, and was back after 5 s. Commands of a window that had ended meanwhile got `outcome_unknown` a minute later, even those that had never begun. Three sessions stood still so in each of two runs of about 22 random faults.

**Found by.** An independent tester (a model), and again by its random faults.

**Cause.** A restart revoked only the windows that were still open. Nobody closed the others, so their cells waited for late results.

**Fix.** From semantics 7, a start that proves its predecessor dead tells each such window's cell, with [what that one had begun](a-command-that-never-began-was-unknown.md). Those commands get `outcome_unknown` at once, and later ones `window_ended`, which sessions send again. Their jobs were already in the restart's scope.

**Test.** `TestAWindowThatRanOutAfterItsAgentsDeathIsAnsweredAtTheRestart`, which also reruns the job.

**Limit.** After a takeover by another machine the minute stays. That holder may only be cut off, and its results are worth the wait.
