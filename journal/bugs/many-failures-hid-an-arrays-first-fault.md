# Many failures hid an array's first fault

**How it showed.** A device failed under an array's first item, and 260 others then failed by themselves. A search by that device's faults missed a later dependent, and the members of a dependent array.

**Found by.** An independent tester (a model).

**Cause.** A job lists its last 256 faults, and only that list is inherited.

**Fix.** None. Keeping devices' faults longest needs more saved state, since the grid forgets what a fault was ten minutes after it.

**Test.** `TestALateDependentInheritsTheFirstOfAnArraysManyFaults`, marked as expected to fail.
