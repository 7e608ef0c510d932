# Streams ended without need for seconds after a power cut

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** Up to 10 s after a plain power cut, every stream of replies ended with word of a loss, though none had missed a reply.

**Found by.** The promise check, in `device-one-clock` and `power-3`. The fix for [stamps that no copy remembers](stamps-that-no-copy-remembers.md) had made it common.

**Causes.** A build that logged each copy's start, each notice and each stream's end showed these, in two runs of those scenarios side by side on four cores. Streams ended after nearly every cut.

New copies rightly tell of a loss through their checkpoint, since word of delivery trails by the 6 s for which a relay holds a reply that nobody listens for. That should end no stream that opens after the cut. But:

| Cause | In the logs | Fix |
|---|---|---|
| A stream that got a reply of an earlier epoch was [owed the rest from there](a-loss-on-a-lane-that-lags.md). New copies repeat old replies, so any shard's notice then ended it. | A stream that opened in epoch 784 was owed all from 170, and was ended by a notice through 492 | A reply of an epoch that every lane had verified when the stream opened is a repeat, and makes it owed no more |
| A copy that went back for an audit answered for the replies since the earlier checkpoint. It repeated them on one copy's word, which sent its twin back too. It also withheld its reports at that checkpoint's margin, so its worker was judged slow and its shards moved. | Verification stood at epoch 3,320, which is 1,499 past the checkpoint of 1,821, when two workers were judged slow | It answers from the checkpoint that it first began from, and keeps what it knew to be delivered |
| A copy that was telling of a loss said nothing else for 8 s. One that joined it meanwhile, from a later checkpoint, took it for gone and told of a further loss. | Streams that opened in epoch 4,730 were ended by a notice through 4,748 | The younger copy waits for the elder. The elder's relay speaks for it as soon as it has the notice. No loss is told of what a relay says that it holds. |
| A copy went back to a checkpoint whose log had been archived. It gave up its replies, waited up to 5 s, and started again from a later checkpoint than before. | Both copies of a shard did so together | The store says that the log is gone, and the copy stays as it is |
| The answer that named the earlier checkpoint did not say how far replies were delivered | | It does. That was the first fix, and was not enough. |

No real loss goes untold by this. A waiting copy still holds back verification, and tells of the loss within 2.5 s once the elder or the relay falls silent.

**Tests.** `TestARepeatOfAVerifiedReplyMakesAStreamOwedNoMore`, `TestACopyThatGoesBackAnswersForNoEarlierReplies`, `TestNoLossIsToldOfEpochsAfterAPowerCut`, `TestACopyDoesNotGoBackToWhereTheLogIsGone`,
`TestAStoreSaysWhenTheLogAfterACheckpointIsGone` and `TestACopyThatGoesBackHearsHowFarRepliesAreDelivered`.

**Cost.** Three new fields on the mesh. A new copy may wait 14 s, not 8, before it tells of a loss, while a relay holds those replies.

**What remains.** Agents know no epoch of their own, so they are still told after a power cut. Copies still go back after most restarts.
If the log is archived just as both copies of a shard go back, they start from a later checkpoint, and may tell of a loss.
