# Workers that failed missed a growth

**How it showed.** Two workers failed just as a lane grew onto once-drained nodes. After a power cut they told two old disks and a removed replica that nothing had changed, and those served.

**Found by.** Reading, and then shown in the replicas' simulator. An independent tester (a model) showed it on real processes with drained workers, which no lane tells anything.

**Cause.** Growth asked whether workers were up, and so would hear of it later. Their reports were seconds old, and the growth took longer still.

**Fix.** Growth goes by what has happened. A worker's witness saves each return of a drained node, and the lane grows only once all but one have. A start that hears of a return which its topology lacks waits for the drained nodes.
A gate at promotion would also do, but would put a wait for workers into every repair.

**Since replaced.** A start now [hears the drained nodes themselves](a-lane-that-grew-onto-drained-nodes-forked.md), so growth needs no such condition, and its tests went with it.
