# Growth waited for a stopped spare that knew

**How it showed.** A node was drained and resumed while all were up. Once a spare was stopped, no lane could grow onto that node. No release has this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A node that was down counted as knowing no topology, and so as having missed the return.

**Fix.** The roll keeps the version that each journal node last reported as saved.

**Since replaced.** A start now [hears the drained nodes themselves](a-lane-that-grew-onto-drained-nodes-forked.md), so growth needs no such condition, and its tests went with it.
