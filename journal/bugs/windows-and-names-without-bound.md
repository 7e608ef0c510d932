# Windows and lists of names had no bound in sum

**How it showed.** One job of 64 parts booked two million windows, and journal nodes of 1 GiB died at every start. So did 2,837 waiting jobs with
2,048 names each in their specs.

**Found by.** A tester of the second release.

**Cause.** The only bounds were counts for one part, one list, and all live jobs.

**Fix.** In semantics 3 the grid keeps [an account for each owner](../grid-room.md), and refuses a job, a booking or a share with `limit`.

**Tests.** `TestAnOwnersWindowsLeaveRoomForOthers`, `TestListsOfNamesCountTowardTheRoom`, `TestFreedTimeCountsTowardTheRoomUntilItHasPassed`,
`TestRoomThatAFaultMadeMakesAnHeirOnlyOfWhoeverNeedsIt`, `TestAFullGridContainsFaultsAndSavesItsAccounts`.
