# Bursts outrun admission

**How it showed.** On nodes of 1 GiB, 60 jobs of 20 parts with 1 MB of arguments killed the journal nodes, and so did 2,837 jobs with long lists of
names. 1,500 jobs of 256 parts killed the workers, and so did 811 different programs of 1 MB.

**Found by.** A tester of the second release.

**Cause.** Admission knew only what workers had weighed, a second or so late. That left out programs, a part's fixed cost, and all that journal nodes hold.

**Fix.** The control lane's leader charges each submission as it admits it (`lane/control/intake.go`), and refuses with "no room" before saving, so no rule changes.

| Charged | Against | Until |
|---|---|---|
| Each part's start, with its arguments and program | A 32nd of a journal node's memory | Its epoch is chained |
| That, and a fixed cost for each part | The workers' room | 1.5 s later, when they have weighed it |
| The spec, its names and the parts | A fifth of a journal node's memory | The job ends; the grid's host counts these |

Past a bound, an owner who holds little is still let in. Only an owner's first start may pass the first bound: while any could, one who asked
often kept it passed, and others' large jobs out. A start is charged no more than the grid would accept, or a job that it was about to refuse held up others.
Workers' reports now count bytecode, and what each part takes even on the disk.

**Tests.** `TestABurstWaitsBeforeAnyWorkerHasWeighedItAndOthersPass`, `TestLiveJobsThatFillTheJournalNodesMakeTheirOwnerWait`,
`TestLongSpecsFillTheJournalNodesAlsoAfterARestart`, `TestAdmissionHearsOfPartsAndPrograms`,
`TestAnOwnerWhoTakesAllRoomForStartsAtOnceKeepsNoLargeJobOut`, `TestAJobThatTheGridWillRefuseForItsSizeHoldsUpNobody`.

**Cost.** A burst of large jobs is refused in part, and clients ask again after half a second. A new leader knows nothing of the last one's
charges, and lets in one more burst. The bounds follow the leader's own budget, so journal nodes should have the same.
