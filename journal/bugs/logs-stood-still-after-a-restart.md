# Logs stood still after a restart

**How it showed.** After `reprise down` and `reprise up` 13.5 s past a checkpoint, no epoch was verified for 7 to 8 s, with every node well. When all workers restarted and a lane then changed
its leader, the wait passed 11 s, two sound workers were judged too slow, and streams were told of a loss that had not happened.

**Found by.** A tester, on the running system.

**Cause.** Word of how far replies were delivered lived only in the memory of the relay beside the lane's leader. Without it, a new copy answers for its checkpoint's epoch, and reports no epoch past
[that margin](../replies.md) until its notice of a loss has been held for 7.5 s. A checkpoint that was 8 to 15 s old had less than that left.

**Fix.** Copies report how far their replies are delivered, and the lane saves the least of its shards' epochs with its digests. A new copy gets it with its checkpoint, and takes it as it takes a relay's word.
What a copy answers for is otherwise unchanged. The saved epoch trails the verified one by about 6 s at most, while a listener is deaf, which leaves a notice its time.

Counting the margin from the copy's start was rejected: gateways promise `through_epoch` by the same margin, and would have vouched for replies whose loss was yet to be told.

**Test.** `TestVerificationGoesOnAfterEverythingRestartsFromAnOldCheckpoint`.

**Cost.** One more number in `Digests`, `LaneState`, `Report` and `FoundCheckpoint`. No hash covers it, and earlier releases ignore it. Where it is absent, as at the first start after an upgrade
or when a copy falls back to an earlier checkpoint, the wait is as before.
