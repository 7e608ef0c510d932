# A second start evicted a holder behind a cut link

**How it showed.** An agent could not reach lane 0's leader, and worked on through a follower. A second process, started without `--standby`, evicted it and did not drain it. The window was revoked, and the running command got `outcome_unknown`. No commands overlapped. The last release does the same.

**Found by.** An independent tester (a model).

**Cause.** The leader tells a newcomer how long the holder has been silent, and counts only the heartbeats that reach itself. After a second of that, the newcomer takes over.

**Fix.** None yet. What the followers have heard should count too, as it does before an outage is reported.

**Test.** `TestAHolderThatAFollowerHearsIsNotCalledSilent` is marked as a known bug.
