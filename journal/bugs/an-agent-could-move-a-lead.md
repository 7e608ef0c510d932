# An agent could move a lead

**How it showed.** An agent that named the leader among the replicas that it could not reach had the lead handed over, twice at once and then after ever longer rests. Agents run at the providers, outside the cluster, and each move stalls everybody's routes.

**Found by.** A reading of what an agent may send, by a model.

**Cause.** Moving the lead was the only way to serve an agent behind a cut link, and no replica can tell a cut from a lie.

**Fix.** An agent's word changes only the way of its own messages. The leader picks a follower that the agent reaches, and names that to the agent as the leader. The follower passes offers, questions about the time and requests for replies one way, and answers, commands and replies the other (`internal/journal/hop`).
The agent has no part in this, so those of earlier releases are served too. Having the agent wrap its own messages would have been simpler, but would have stranded them, or left the hole open to any agent that poses as old.

**Tests.** `TestOneNodesWordCannotKeepTheLeadMoving` now allows a lying agent no move. `TestAnAgentIsServedThroughAFollower` cuts the link for good, and sees results, commands and replies pass in one term.

**Cost.** That agent's routes have one more hop each way.

## Before an upgrade is finalized

The first fix waited for `cluster finalize`, as followers of the last release pass nothing on. So the hole stayed open for as long as an operator tried the release, even with every node new.

A replica of this release shows what it is by the standing in its reports, so no switch is needed. The leader picks the way among those, and a follower stands in only for such a leader.
What remains is an agent that names every replica of this release as unreached, beside an old one that it reaches. [That moves the lead to the old one](../limits-of-connectors.md#an-agent-that-lies-about-its-links), and never between new ones.

**Tests.** `TestAnAgentsLieMovesNoLeadBeforeTheUpgradeIsFinalized`, and `TestAnAgentIsServedBeforeTheUpgradeIsFinalized` for true cuts with none, one or two old followers.
