# Many failures hid an array's first fault

**How it showed.** A device failed under an array's first item, and 260 others then failed by themselves. A search by that device's faults missed a later dependent, and the members of a dependent array.

**Found by.** An independent tester (a model).

**Cause.** A job lists its last 256 faults, and an heir gets only those that its source still lists.

**Fix.** A job that has sources and a full list has `faults_omitted`, and meets every condition on faults, as one with `devices_omitted` does for devices.

The mark is derived, and not stored: whoever inherits from a full list has a full list too. So it changes no replayed rule, and also mends searches of the past.

**A second bug.** A what-if replay at first counted every marked job as an heir, of any fault. So it excused a leak into a job whose sources the fault had never reached.
The replay sees every job made, so it needs no list: it follows its one fault from sources to their new dependents and retries, and from an array's start to its members. That is exact, and holds for the past too.

**Rejected.** Naming the heir in every fault's scope would be exact, but an array of 100,000 failures would then cost as many records for each dependent, in one epoch. Keeping devices' faults longest needs more saved state, since the grid forgets what a fault was ten minutes after it.

**Tests.** `TestASearchByAnyOfAnArraysManyFaultsFindsItsLateDependents`, `TestALateDependentInheritsTheFirstOfAnArraysManyFaults` and `TestOnlyTheRealHeirsOfAFaultThatIsNoLongerListedAreExcused`.

**Cost and limits.** Such a job is also found by faults that never reached it. `reprise faults` still lists only the jobs that a fault names.
