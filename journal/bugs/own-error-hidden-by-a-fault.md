# A device's fault hid a job's own error

**How it showed.** A job that failed of its own bug just before its device did ended as `failed`, with the reason `device_crash` and no traceback.

**Found by.** A review of the second release's code.

**Cause.** Part 0 decides the final state, but the grid kept the text of whatever reached it first.

**Fix.** In semantics 3 part 0's error replaces that text, unless another part's own failure came first.

**Test.** `TestAJobThatFailsByItselfShowsItsOwnError`.
