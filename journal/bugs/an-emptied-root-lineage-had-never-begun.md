# An emptied root lineage passed for one that had never begun

**How it showed.** A cluster of an early release was upgraded and recovered, and its horizon passed the recovery. A rewind to earlier folders was then accepted, and never archived.

**Found by.** An independent tester (a model).

**Cause.** The root has no origin, so only its segments showed that it had begun.

**Fix.** The note of its end, which no sweep deletes, counts too.

**Test.** `TestARootLineageHasBegunThoughASweepHasEmptiedIt`.
