# A session that was closed from its callback

**How it showed.** `Close` from `onReply` never returned.

**Found by.** A tester of the second release.

**Cause.** It waited for the goroutine that had called it.

**Fix.** It looks at its own stack, and waits unless it is within a callback. Not to wait while any callback runs would have let other callers go on beside one.

**Tests.** `TestASessionCanBeClosedFromItsCallbacks`.

**Cost.** None.
