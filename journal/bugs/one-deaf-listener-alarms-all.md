# One deaf listener alarmed all

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** A listener had gone or heard nothing, so a reply to it waited for up to 6 s. If a checkpoint was taken meanwhile, and both of the shard's copies were then replaced,
as in a quick rolling restart of the workers, every older `Replies` stream ended with word of a loss, and agents were told of one. They had missed nothing.

**Found by.** The author of the simulator's tests of replies, while making their planted bugs show in every seed.

**Cause.** Only a copy could say through which epoch its replies were delivered, and both were gone before they could. Their relay held those replies all along.

**Fix.** A copy's probe names the epoch that its batches cover. When the relay lets go of them, it gives the word that the copy would have given, and until then it says that more may follow,
for which new copies already wait. If the relay dies too, no word comes, and the loss is told. To pass on the addresses that still wait would have changed every hop.

**Tests.** `TestOneDeafListenerAlarmsNoOtherWhenWorkersRestartInTurn`, and for a true loss, `TestADeafListenerIsToldOnceItsRelaysHaveFollowedTheCopies`.

**Cost.** Two small messages a second from a relay for each shard whose replies pass it. A new copy may wait 8 s, not 1.5, before it sends old replies again or tells of a loss.
