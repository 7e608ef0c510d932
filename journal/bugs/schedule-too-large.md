# A million near windows froze an agent, or kept it away

**How it showed.** With 1.6 million windows in the next quarter of an hour, a whole schedule fitted no message, and a restarted agent never began. Booked out of order, a third of them froze it.

**Found by.** A tester of the second release.

**Cause.** A schedule reached 15 minutes ahead, and the agent kept it in a sorted slice.

**Fix.** From semantics 3 it reaches a second ahead. The agent keeps a tree. A change that may not fit a message is replaced by a whole schedule.

**Tests.** `TestAgentsHearOfWindowsAsTheyComeNear`. The tree and the replacement have none of their own. **Cost.** None beyond that of [leases](../leases.md).
