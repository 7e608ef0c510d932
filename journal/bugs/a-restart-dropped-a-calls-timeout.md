# A restart dropped a call's timeout

**How it showed.** A process was restarted while it waited in `call(timeout=2)`. The job could then not be finished until the service answered, or for an hour.

**Found by.** A tester suspected it, and a test of the cell showed it.

**Cause.** The restart cancelled the process's timer, but left its call open, and a finishing job waits for every open call.

**Fix.** In semantics 3 the restart closes such a call (`DropsOrphanedCalls`). Its answer is rejected as `late`, as after a timeout.

**Test.** `TestAFinishDoesNotAwaitTheTimedCallOfARestartedProcess`.
