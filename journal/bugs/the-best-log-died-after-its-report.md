# A lane waited for ever if the best log died just after its report

**How it showed.** After a start, the replicas said that they were "catching up with its peers", and never did. Four replicas did not go on without the dead one, and three did not ask for `cluster lost`.

**Found by.** A marked test, for a newcomer. Any voter could do it.

**Cause.** A census kept each report, and so kept a floor that no running replica could supply.

**Fix.** While a replica has no leader, and only silent peers have its floor, it takes its census again without them. That stands only if it has heard enough by itself, and may depose a silent leader as a first one would. Otherwise the replica says whom it waits for.

**The marked test demanded a loss.** In it two of five voters are rolled back, and the newcomer that dies has the only copy of entries 125 to 127, which are committed. Going on without it, as the test asked, would give those up.
`TestALaneWaitsForANewcomerThatDiesJustAfterItsReport` plays the same story, and demands the wait, its message, and every entry once the newcomer is back.

**Tests.** That one, `TestAnEvenLaneGoesOnThoughItsBestLogDiesJustAfterItsReport` and `TestAnOddLaneNamesTheBestLogThatDiedJustAfterItsReport`.

**Cost.** None.
