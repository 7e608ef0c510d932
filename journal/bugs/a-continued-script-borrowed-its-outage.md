# A continued script borrowed its outage

**How it showed.** A script died of `revoked` in a provider's outage, or of `window_ended`. With the devices back, `rerun --continue` borrowed that error, sent no command, and failed alike.

**Found by.** An independent tester (a model).

**Cause.** Of a command's errors, only `outcome_unknown` counted as something to try again. The manual promises that of any last failed command, and programs had it.

**Fix.** No error is lent after which its thread got no work done, however the script ended. A step counts as its caller's thread. Nor is a thread's last error that the script's own exception names, since a script may send more before it looks at an outcome.

**Rejected.** Running every failed command again. A script that got over a failure would then take another path, and pay again for all that followed.

**Test.** `TestAContinuationRunsEachThreadsLastFailedCommandsAgain`.
