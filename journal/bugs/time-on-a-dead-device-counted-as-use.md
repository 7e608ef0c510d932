# Time on a device that was down counted as use

**How it showed.** A researcher without a quota booked a device that was down, and was refused. The window counted as their use, and cost them their place in the queue.

**Found by.** An independent tester (a model).

**Cause.** A cell asked to keep a waiting window only if a quota had paid for it, and any other ran out as if it had been used.

**Fix.** From semantics 5, it asks for every one.

**Test.** `TestAWindowThatWaitsIsKeptThoughNoQuotaHasPaid`.
