# Streams that ended after a power cut

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** Two seconds after a restart of everything, every new `Replies` stream ended with word of a loss, though it had missed nothing.

**Found by.** The outside checker, in [the promise check](../promise-check.md).

**Cause.** New copies tell of replies from before their checkpoint, as sent before the copy began. Gateways start sooner than copies, so their new streams counted as older than the loss.

**Fix.** The notice names the last epoch that it covers, and a stream knows an epoch that was sealed before it opened.

**Test.** `TestALossEndsOnlyStreamsThatWereOpenInItsEpochs`.

**Cost.** On a node that has just started, a stream opens only once the cluster serves. Agents know no such epoch, and may still be told.

**What it broke.** A data lane that is catching up can put a message in an epoch that was sealed before the sender's stream opened. So a stream now [goes by the lanes' own epochs](a-loss-on-a-lane-that-lags.md).
