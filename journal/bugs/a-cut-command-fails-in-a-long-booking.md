# A cut command fails in a long booking

**How it showed.** A streamed command of 8 s was cut once in a booking of 600 s, and failed with all its shots, as in the fourth release.

**Found by.** An independent tester (a model).

**Cause.** [A command begins again](a-restart-threw-shots-away-for-nothing.md) only where it can have more turns.

**Fix.** None. It needs an estimate of the command's length.

**Test.** None is marked.
