# Hashes that waited for a listener

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** With epochs of 2 ms, one job that replied to an address without a listener kept the whole cluster's verification 4 to 8 s behind, for as long as it ran.
With the usual 10 ms and a deaf listener, the death of one journal node stopped all hashes for 2.7 s.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A copy reported at most 1,000 epochs past a reply that its relay had not let go of, which takes 6 s without a listener. Short epochs pass sooner than that, and a new relay begins the wait again.

**Fix.** The margin is both 1,500 epochs and 14 s of logical time. A copy that has held a reply for long also takes its twin's word that it is delivered.
A new copy at first had no time for its checkpoint, so with epochs of 2 ms, the restart of one worker still stopped hashes for 5 s. It takes the next epoch's, and the stop is 0.1 s.

**Tests.** `TestDeafListenersDelayNoHashThoughARelayDies`, `TestTheMarginOutlastsADeadListenerAtAnyLengthOfEpoch`, `TestANewCopyAnswersForAllRepliesWithinTheMargin`,
`TestANewCopyMeasuresItsCheckpointsMarginInTimeToo`.

**Cost.** A stream's `through_epoch` trails by 15 s, not 10. After the loss of both copies with epochs under 10 ms, replies over 1,500 epochs old are told as lost and not sent again.
