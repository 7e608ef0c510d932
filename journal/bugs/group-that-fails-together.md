# A group that fails together

**How it showed.** 3,000 jobs under `abort_owner` failed in one epoch. The journal nodes ran out of memory, and again after each restart.

**Found by.** A tester of the second release.

**Cause.** Each failure listed, told and terminated every live member, stopped or not, and those lists were kept for ten minutes.

**Fix.** In semantics 3 a fault takes only the members that no fault has terminated, and the group then leaves the index. Which members those are
depends on earlier faults. So they are no longer in the fault's own record, which every affected job sees, but each in a `scope` record of its
own. Only a job that is in the earlier fault's scope can tell the difference, and both containment tests hold unchanged.

**Cost.** A reader of the grid's records finds a group's members after the fault's record. `ListFaults` gives them as before.

**Tests.** `TestAGroupThatFailsTogetherCostsInProportionToItsSize`, `TestAJobThatJoinsASweptGroupIsReachedByItsNextFault`, `testdata/escalation.txt`.

The benchmark's check of scopes follows the new records, and has a planted bug for them.

**What failed.** Skipping every member that had been told to end. The log does not show that moment for a job that drains after `finish`, so no
reader could tell whether a scope was complete (`TestAFaultTakesTheMembersOfAGroupThatAreAlreadyEnding`). The first sweep also took the group of
a job that was shed (`TestAJobThatIsShedSparesItsGroup`).
