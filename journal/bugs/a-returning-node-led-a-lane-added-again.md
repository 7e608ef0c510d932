# A node that returned with a lane that was given up led the new one

**How it showed.** A recovery gave up a lane, without a node that held only that lane. The node returned with its disk, and ran on. When the lane was added again, it won the election with the old log, and told the
other two founders that they had diverged. They stopped, and asked for empty folders. They were a majority of lane 0.

**Found by.** A tester of the fix for [a lane that is added again](a-lane-added-again-mixed-two-histories.md), on the running system.

**Cause.** Only a leader looked for a diverged peer, and a lane that has yet to begin has none. The old log was the best that the founders could find.

**Fix.** A journal node stops once a topology shows that a recovery gave up a lane that it holds. Every replica refuses a peer whose log is from before the lane's first term, which covers a node that has yet to hear of that topology.
A node that takes part in a recovery drops any lane that the plan lacks, so the first rule stops no survivor.

**Tests.** `TestANodeThatMissedARecoveryStopsIfItHoldsALaneThatWasGivenUp`, `TestALaneThatIsAddedAgainTakesNothingFromTheOneThatWasGivenUp`, `TestARecoveryDropsALaneThatItsPlanLacks`.

**Cost.** None known.

**Limit.** The recoveries of earlier releases left no record to go by. Start a node that missed one with an empty folder.
