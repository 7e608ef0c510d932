# An old image of a grown cluster's founder forked it

**How it showed.** A cluster grew from one machine to three. The first was put back to an image from before, workers and configuration included, and started before the others. It acknowledged a job, which was later lost.

**Found by.** The specification named it as a limit, and a tester showed it on the running system.

**Cause.** Only witnesses could tell it of the growth, and those were in the image too.

**Fix.** Every client, agent, worker and journal node keeps signed word of the growth, and shows it. A node whose control lane lacks that growth refuses the request, and stops for good. See [the cluster's identity](../identity.md#growth).

Two more witnesses need no client. The word is among [the archive's notices](../identity.md#notices), which a journal node reads before it serves. And the grown cluster's nodes keep dialling
the founder, so a sole replica of lane 0 serves only 1.5 s after it began to listen for them. An image from after `add-journal` knows its peers, and its lanes wait to hear from them.

**Tests.** `TestAnOldCopyOfAGrownClustersFounderIsFoundOut`, `TestTheArchiveStopsAnOldCopyOfAGrownClustersFounder`, `TestANodeThatNeedsNoOtherGivesThoseThatDialItTimeBeforeItServes`.
`TestAnOldCopyOfAGrownClustersFounderRefusesAClientAsOld` shows the rest, and is expected to fail.

**Cost.** Peers that start while the copy is stopped wait for it, until it is started with an empty folder or declared lost. A cluster of one journal node restarts 1.5 s later.

**Limit.** While no newer node, client or archive reaches the image, it serves clients whose files are as old as itself, and what it acknowledges is lost. [No fix can end that](../limits.md#a-copy-of-a-whole-cluster).
