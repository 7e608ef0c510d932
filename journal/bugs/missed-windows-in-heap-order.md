# Missed windows were told in a heap's order

**How it showed.** A trial recording of semantics 3, before its release, had two tapes whose decisions changed when the grid was loaded from a checkpoint.

**Found by.** A trial recording of semantics 3.

**Cause.** Windows expire device by device, in the order of a heap that is not saved. That did not matter until a cell was told of a window that it had missed.

**Fix.** The devices that are due are taken in order of name.

**Test.** `TestWindowsThatEndInOneEpochAreToldInOneOrder`.
