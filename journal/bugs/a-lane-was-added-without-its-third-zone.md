# A lane was added without its third zone

**How it showed.** An operator stopped one zone of three, as the manual advises. Meanwhile the load made the cluster add a lane, which got two replicas in one zone. It stayed so when the zone returned. The later loss of that zone stopped the lane, and so all hashes.

**Found by.** Two independent testers (models), each by itself.

**Cause.** A new lane needs founders that are up, and the choice of a replica settles for a crowded zone if no other has a free node. That is right for a repair, which cannot wait, and which is undone when the silent node returns. [Growth](../lanes-by-load.md) used the same choice, but nothing undid it.

**Fix.** The tender adds no lane if a node that is not drained, but is down or has a lease to stop, would spread it better. Growth is only for speed, so it can wait. A zone that is gone for good holds it up until its nodes are drained.

Moving the replicas after the zone's return was the other way. It leaves a time in which the lane rests on one zone, and the tender would have to tell its own lanes from those that an operator has placed.

**Test.** `TestNoLaneIsAddedWhileTheZoneThatItNeedsIsAway`.
