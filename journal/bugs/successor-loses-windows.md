# A removed agent's successor lost every earlier window, and was stopped by each

**How it showed.** After `remove` and `add-agent`, commands of earlier bookings ended as `outcome_unknown`, and the new agent exited at the end of each such window.

**Found by.** A tester of the second release.

**Cause.** No part was told of the new agent, so its lane refused its results. Any refusal was fatal.

**Fix.** From semantics 3 the grid tells each part, also at the switch for earlier successions. Under all rules, a refusal of one cell's results drops only those.

**Tests.** `TestACommandQueuedForARemovedAgentRunsOnItsSuccessor`, `TestAnAgentOutlivesTheRefusalOfOneJobsResults`.

**Cost.** One decision for each part. **What failed.** The first version told the cell and not its lane, which only a test of all three could show.
