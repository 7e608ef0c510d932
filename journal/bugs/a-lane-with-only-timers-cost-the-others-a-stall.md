# A lane with only timers cost the others a stall

**How it showed.** All replicas of a lane went down, and the site 35 s later. The lane had taken no input, but one of its parts woke by a timer and sent to another lane. The restore lost 456 of a sound lane's 621 acknowledged messages.

**Found by.** An independent tester (a model), on real processes.

**Cause.** The restore [made the lane again](../stalled-lanes.md#the-rules) through the last settled epoch. Stamps run a few epochs ahead of that, so the sound lane was cut at the first one.

**Fix.** The lane also gets markers through the last epoch that any stamp names. No hash vouches for those epochs, so their stamps count only if their senders, run again, send them. The end that is printed for the lane leaves them out, since it may have had inputs there.

**Test.** `TestALaneThatSendsByATimerIsMadeAgainThroughItsLastStamp`, in simulated time. Before the fix it failed in 10 seeds of 10.

**Cost.** One more pass over the lanes, in a restore beside a stall.
