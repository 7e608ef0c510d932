# A continuation borrowed the failures of queued commands

**How it showed.** A process queued four circuits, and all timed out. Its continuations ran only the fourth again, and failed for good.

**Found by.** An independent tester (a model).

**Cause.** A device's failure was lent unless it was the process's very last command.

**Fix.** It is lent only if its process issued a command after it had come, or if a later outcome is lent.

**Test.** `TestOnlyTheFailuresAtTheEndOfAQueueRunAgain`.
