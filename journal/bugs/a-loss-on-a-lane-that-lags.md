# A stream was not told of a loss on a lane that lagged

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** A `Replies` stream opened while its job's lane was behind, so its messages landed in epochs that were sealed before it opened. If their replies were lost with both copies,
and the next copies started from a checkpoint between those epochs, the stream went on as if it had missed nothing.

**Found by.** A reading of the fix for streams that ended after a power cut.

**Cause.** A notice [ended only streams that opened before its last epoch was sealed](streams-ended-after-a-power-cut.md). That went by the control lane's seal, which the job's lane may not have reached.

**Fix.** Before a stream opens, its node asks each data lane for its epoch, and the stream is owed all that any of them has not ended. A lane that does not answer counts as being where it last was.
A stream that gets a reply of a still earlier epoch, from copies that lag, is owed the rest from there.

**Tests.** `TestAStreamIsOwedTheEpochsThatALaneHasYetToReach` holds a lane's markers back. Also `TestAStreamIsOwedEveryEpochThatSomeLaneHasNotEnded` and `TestAStreamIsToldOfALossOnALaneThatLags`.

**Cost.** Streams that open within half a second share one question to each lane. While a lane has no leader, a stream opens 200 ms later, or 2 s if it is the node's first,
and it is ended by notices that another lane's copies give of replies from before it opened.
