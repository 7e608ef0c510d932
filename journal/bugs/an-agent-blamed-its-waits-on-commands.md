# An agent blamed its own waits on commands

**How it showed.** A sweep of 3 s waited for news during a stall of the link, and failed for good with "needs more than its window of 7 s". And an agent that was paused for 6 s reported that a cancelled command "has not stopped", which revoked the next job's window.

**Found by.** An independent tester (a model).

**Cause.** A wait for news counted as the command's time, and the kit's timers ran on through a pause of its own process.

**Fix.** A wait for news counts as time in which the command stood still. The kit's patience with a command or a check passes in steps of a quarter of a second, so a pause costs one step.

**Test.** `TestAWaitForNewsIsNotBlamedOnTheCommand`. No fake clock can pause a process, so the second fix was shown only on real ones.

**Left.** The wait inside a sweep is still charged.
