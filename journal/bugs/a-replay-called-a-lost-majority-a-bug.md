# A replay called a lost majority an internal error

**How it showed.** In `device-kills-stale` with seed 795287574, `Continue` at a node that had just lost its majority gave `internal`, so the client tried no other node.

**Found by.** The outside checker.

**Cause.** A replay that asks the grid can fail for want of a majority, and its errors were `internal` unless listed.

**Fix.** That one is `unavailable`.

**Test.** `TestAReplayWithoutAMajorityIsToBeTriedElsewhere`.
