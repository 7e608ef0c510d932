# A copy that went back told of a loss (open)

**How it showed.** Some seconds after a plain power cut, every stream of replies ended with word of a loss, though none had missed a reply.

**Found by.** The promise check, in `device-one-clock` and `power-3`. The fix for [stamps that no copy remembers](stamps-that-no-copy-remembers.md) had caused it.

**One cause.** After a restart, copies go back to an earlier checkpoint for audits. The answer that named that checkpoint did not say how far the replies are delivered, so the copy had to assume that those before it were lost.

**A partial fix.** That answer says so, as the one that names the latest checkpoint does. A restore and a recovery also cut that epoch short in the digests that they keep.

**Test.** `TestACopyThatGoesBackHearsHowFarRepliesAreDelivered`.

**Cost.** None. Copies still go back after most restarts, and not only after a wrong send.

**What remains.** With that fix, streams still ended 4 to 10 s after the last restart in three of four runs of those scenarios, all at a load of 76 to 287. Copies had just gone back, and twice a worker had just been judged slow.
The cause is not confirmed, and no test shows it yet: in six simulated power cuts of a job that only ticks, no copy went back. Going back is kept, since without it sound jobs were ended and wrong replies missed, and a needless notice loses nothing.
