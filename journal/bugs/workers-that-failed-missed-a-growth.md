# Workers that failed missed a growth

**How it showed.** Two workers failed just as a lane grew onto once-drained nodes. After a power cut they told two old disks and a removed replica that nothing had changed, and those served. The last release has this.

**Found by.** Reading, and then shown in the replicas' simulator. An independent tester (a model) showed it on real processes with drained workers, which no lane tells anything.

**Cause.** Growth asked whether workers were up, and so would hear of it later. Their reports were seconds old, and the growth took longer still.

**Fix.** Growth goes by what has happened. A worker's witness saves each return of a drained node, and the lane grows only once all but one have. A start that hears of a return which its topology lacks waits for the drained nodes.
A gate at promotion would also do, but would put a wait for workers into every repair.

**Tests.** `TestWorkersThatFailJustAsALaneGrowsDoNotLetItFork`, `TestGrowthOntoAResumedNodeGoesByWhatDisksHold`, `TestAWorkerReportsAReturnOnlyOnceItsDiskHoldsIt`, `TestNodesReportWhatTheirDisksHold`.

**Cost.** Growth just after a `resume` waits about 5 s for the workers' reports. Workers that saved the return before they stopped hold nothing up.
