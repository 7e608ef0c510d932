# A recovery that is repeated from a much better disk ends the archive

This is open.

**How it showed.** A recovery from a stale disk forked the archive. The operator then accepted the loss again from a better disk, whose log began after the stale one's end, as it can once `keep_local` has passed. In these runs that was 1 s.
No lane was indexed or archived again: "it holds a history from which this node's log does not go on", or a receipt "is not in the archive". The logs of jobs between the two disks could not be read, `reprise replay` failed,
and a restore returned the first recovery's history. New jobs ran. It showed in three runs of three: with the archive set for the second recovery, without it, and with the workers' folders emptied too. The first had no archive in any.

**Found by.** The author of an attempt to fix [a repeated recovery's era](a-repeated-recovery-ends-the-archive.md), on the running system, with and without that attempt.

**Cause.** The better log has let go of segments that the first recovery's fork hides. A later fork can only keep a beginning of the present history, so nothing leads back to them. Their objects are still in the archive.

**What to do.** Find the best disk before the first recovery. `reprise cluster` reports the problem. No way out has been tried.

**Test.** `TestARepeatedRecoveryReadsTheSegmentsThatTheFirstGaveUp` is expected to fail.

**What is left.** No fix was attempted, since it was found minutes before the release. A fork would have to name the fork that it goes on from, which changes how every reader finds a segment.
