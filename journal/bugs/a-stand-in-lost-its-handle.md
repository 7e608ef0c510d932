# A stand-in lost its handle

**How it showed.** A continuation held a window on a device that had been down. Its commands there failed with `window_ended`.

**Found by.** An independent tester (a model).

**Cause.** A blocking booking got a new handle with each request, unless it had commands. But a stand-in without any is booked when an earlier one is, and its program has its handle.

**Fix.** From semantics 5, a handle changes only while `book` has not returned.

**Test.** `TestAStandInKeepsItsHandleThoughItsDeviceIsDown`.
