# A lost node that returns first misleads workers and agents

**Open.** `TestAnAgentIgnoresTheScheduleOfAnAbandonedHistory` is expected to fail. It shows the agent's exit, with a stand-in for the journal; the workers' stall has no test.
An update names no era today, so a fix that adds one must give it to the stand-in too.

**How it showed.** After `--accept-loss`, the journal nodes were stopped, and one started with the folder that the recovery had given up. It ran alone for 6 s, and its log reached later epochs than the
recovered one. Both agents exited and said that the grid named another incarnation (8 runs of 8). In 2 runs of 3, a worker's copies also went to the abandoned log's last epoch, and verification stood still
after the node was replaced. With the node's new folder, nothing happened. The node itself stops as documented once it meets its peers, and it added nothing to the archive.

**Found by.** A tester of the fix for [a recovered lane's archive](a-recovered-lane-was-never-archived.md), on the running system.

**Likely cause.** Until it hears from a peer, the node serves its committed entries and the schedule that follows from them. An agent takes any update of a later epoch, whatever its era, and a copy seems to do the same.
Whether such a copy can send a reply of the abandoned history was not tried.

**What to do.** Keep lost nodes stopped, as [the guide](../../docs/recovery.md#a-lost-majority) says. If one has run, restart the agents and the workers.
