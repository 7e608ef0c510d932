# A removed node, or another cluster's worker, ended a sound lineage

**How it showed.** Every journal node said that a recovery had replaced its lineage, and the cluster took no input until `--accept-loss`. It had two causes:

- A removed node had been recovered on its own. Members ignore such a node, but one that had missed the removal believed it, and passed the word on as its own.
- Clusters of the first two releases have no id, and all began with the lineage `root`. A worker that had kept the folder of another such cluster, which was recovered, said that `root` had ended.

**Found by.** Reading.

**Cause.** Word of an end did not say whose it was.

**Fix.**

- From semantics 6 it names its **tellers**: the journal nodes whose own origins say so. A node drops word whose tellers are all removed, whoever brings it. The archive's word has no tellers, and always counts.
- In a cluster without an id, a worker's word about `root` counts only if no archive is set, or it has not been read since the node started. Lanes wait for that first reading anyway.

To leave every worker's word to a readable archive was passed over. A recovery may never have reached the archive, and then a worker is all that keeps [replaced folders](replaced-folders-went-on-serving.md) from serving.

**Tests.** `TestARemovedNodeEndsNoLineageThroughOneThatMissedTheRemoval` and `TestAWorkerOfAnotherClusterWithoutAnIDEndsNoLineage`.

**Limits.**

- The member that missed the removal still stops, and needs an empty folder.
- Without a readable archive, nothing tells another cluster's worker from the cluster's own, so its word stands.
- With one, the first recovery of a cluster without an id is told only by the archive and by journal nodes.
