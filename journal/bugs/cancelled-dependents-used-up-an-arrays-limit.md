# Cancelled dependents used up an array's limit

**How it showed.** After 64 jobs had waited for a running array, all further ones were refused, even if those had been cancelled.

**Found by.** An independent tester (a model).

**Cause.** The count never fell.

**Fix.** From semantics 5, only those that still wait count.

**Test.** `TestCancelledDependentsLeaveRoomForOthers`.

**Cost.** 64 at once is still the limit, since each member's fault reaches them all.
