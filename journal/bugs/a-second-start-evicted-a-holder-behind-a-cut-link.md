# A second start evicted a holder behind a cut link

**How it showed.** An agent could not reach lane 0's leader, and worked on through a follower. A second process, started without `--standby`, evicted it and did not drain it. The window was revoked, and the running command got `outcome_unknown`. No commands overlapped. The last release does the same.

**Found by.** An independent tester (a model).

**Cause.** The leader tells a newcomer how long the holder has been silent, and counts only the heartbeats that reach itself. After a second of that, the newcomer takes over.

**Fix.** What the followers have heard counts too. The leader asks them after half a second of silence, so their answers are in before the second is over. A new leader tells no newcomer of a silence until it has asked twice.

**Tests.** `TestAHolderThatAFollowerHearsIsNotCalledSilent`, `TestANewLeaderAsksTheOthersBeforeItCallsAHolderSilent`.

**Cost.** Just after an election, a restart may wait half a second longer.
