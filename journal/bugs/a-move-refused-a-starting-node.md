# A move refused a node that was starting

**How it showed.** `cluster replicas`, run 20 ms after a node's start, said that the node was not up.

**Found by.** The outside checker, in `checkpoints-moves-stale` with seed 138823685.

**Cause.** One survey decided, and the node had missed it.

**Fix.** The gateway surveys again for three seconds before it refuses.

**Test.** `TestAMoveWaitsAMomentForANodeThatIsStarting`.

**Cost.** That refusal takes three seconds.
