# A bucket's suspended versions stayed unannounced

**How it showed.** A bucket had kept versions for a while, and that was then suspended. `horizon move` succeeded without its warning, and ten deleted objects could still be read.

**Found by.** An independent tester (a model), after public reports about other systems.

**Cause.** The check looked at three objects, none of which was from that while.

**Fix.** It first asks the bucket, and counts one that is suspended too. If the nodes lack the right to ask, the three objects decide as before. A warning for every such cluster would have refused the horizon with the rights that the manual asks for.

**Test.** `TestABucketWhoseVersionsAreSuspendedStillKeepsThem`.

**Cost.** A bucket never forgets that it had versions, so its operator needs `--versions-may-stay` even once they have expired.
