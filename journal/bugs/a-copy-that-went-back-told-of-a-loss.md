# A copy that went back told of a loss

**How it showed.** Some seconds after a plain power cut, every stream of replies ended with word of a loss, though none had missed a reply.

**Found by.** The promise check, in `device-one-clock` and `power-3`. The fix for [stamps that no copy remembers](stamps-that-no-copy-remembers.md) had caused it.

**Cause.** After a restart, copies go back to an earlier checkpoint for audits. The answer that named that checkpoint did not say how far the replies are delivered, so the copy had to assume that those before it were lost.

**Fix.** That answer says so, as the one that names the latest checkpoint does. A restore and a recovery also cut that epoch short in the digests that they keep.

**Test.** `TestACopyThatGoesBackHearsHowFarRepliesAreDelivered`.

**Cost.** None. Copies still go back after most restarts, and not only after a wrong send.
