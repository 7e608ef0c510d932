# Borrowed outcomes overtook a command that ran again

**How it showed.** A process queued ten circuits, and some timed out. Its unchanged continuation got the outcomes out of order, and succeeded with counts in the wrong places. No release had this.

**Found by.** An independent tester (a model).

**Cause.** A failure in the middle of a queue ran again on the device, while the later outcomes were lent at once.

**Fix.** Only the failures at the end of a process's commands run again.

**Test.** `TestOnlyTheFailuresAtTheEndOfAQueueRunAgain`.

**Limit.** A queued failure before a success is repeated.
