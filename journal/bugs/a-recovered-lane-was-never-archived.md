# A recovered lane was never archived again

**How it showed.** After a recovery that went back to the archive, every replica of one lane said that it held a history which the cluster had given up, and told the operator to empty its folder. The lane's log was never archived again.

**Found by.** `TestARecoveryGoesOnFromTheBestLogsThatFit`, once, in a run of all tests on an overloaded machine.

**Cause.** A segment could go into a fork only if its own last entry was of the fork's era. A recovery writes the end of a log anew in the old era, so a segment can differ from the archived one and still end before the new era begins.
That run kept no logs on disk, so this is from its messages and the code.

**Fix.** The era of the log's latest committed entry counts, as it does for making the fork. A node of the abandoned history has committed none of the new era, and is still refused.

**Test.** `TestASegmentThatEndsBeforeTheNewEraIsArchived`.

**Cost.** None.
