# A torn write could make a sound replica look diverged

**How it showed.** It has not, on a cluster. A power cut can leave a snapshot on disk without the term that follows it. A deposed leader that heard such a replica would have told it to stop.

**Found by.** An independent tester (a model), by reading.

**Cause.** The leader judged by the replica's term whether it knew of a later one.

**Fix.** The term of its last commit counts too.

**Test.** `TestAnOldLeaderStopsNoReplicaThatSavedASnapshotButNotItsTerm`.
