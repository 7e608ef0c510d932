# An old image of a grown cluster's founder forked it

**This is closed only in part, and the rest is open.**

**How it showed.** A cluster grew from one machine to three. The first was put back to an image from before, workers and configuration included, and started before the others. It acknowledged a job, which was later lost.

**Cause.** Only witnesses could tell it of the growth, and those were in the image too.

**Fix.** Every client, agent, worker and journal node keeps signed word of the growth, and shows it. A node whose control lane lacks that growth refuses the request, and stops for good. See [the cluster's identity](../identity.md#growth).

**Test.** `TestAnOldCopyOfAGrownClustersFounderIsFoundOut`. `TestAnOldCopyOfAGrownClustersFounderRefusesAClientAsOld` shows the rest, and is expected to fail.

**Cost.** Peers that start while the copy is stopped wait for it, until it is started with an empty folder or declared lost.

**What cannot be closed.** Until something newer than the image reaches it, the machine has exactly the state and the inputs that it would have had if the cluster had never grown. There it must serve, or a cluster of one machine could never restart. So it serves clients whose files are as old as itself.
