# A recovery that is repeated from a much better disk ended the archive

**How it showed.** A recovery from a stale disk forked the archive. The operator then accepted the loss again from a better disk, whose log began after the stale one's end, as it can once `keep_local` has passed. In these runs that was 1 s.
No lane was indexed or archived again: "it holds a history from which this node's log does not go on", or a receipt "is not in the archive". The logs of jobs between the two disks could not be read, `reprise replay` failed,
and a restore returned the first recovery's history. New jobs ran. It showed in three runs of three: with the archive set for the second recovery, without it, and with the workers' folders emptied too. The first had no archive in any.

**Found by.** The author of an attempt to fix [a repeated recovery's era](a-repeated-recovery-ends-the-archive.md), on the running system, with and without that attempt.

**Cause.** The better log has let go of segments that the first recovery's fork hides. A later fork could only keep a beginning of the present history, so nothing led back to them. Their objects are still in the archive.

**Fix.** A fork can undo some of those just before it. A replica whose era is later than the last fork's looks for the segment that ends where its log begins, by entry and seal time.
If only an earlier state of the archive has it, the replica writes a fork that goes on from there. That is one small object, and nothing is copied or deleted. The archiver does it, so it also follows a recovery without the archive.

**Test.** `TestARepeatedRecoveryReadsTheSegmentsThatTheFirstGaveUp`. It no longer stops at the index's first problem, since the index may ask before the fork is written.
On real processes, old jobs' logs, replay, refilled nodes and a restore were right in each of these, run once: the second recovery with the archive, and without it; two survivors of different ages;
two lanes with running jobs; four recoveries that took turns between the disks; and an upgrade of a cluster that had the bug.

**Cost.** `Fork` has a new field, `undone`. Earlier releases ignore it, so they cannot read an archive that has such a fork. After a start, a replica in a later era than the lane's last fork lists that lane's objects at least once.

**What is left.** It needs a later era, so [a repeat that knows nothing of the first](a-repeated-recovery-ends-the-archive.md) still ends the archive.
If the first recovery's archive is longer than the better log, a recovery with the archive is refused, as before: "holds another history". One without it goes on, and takes the segments back once the archive is set again.

**A way out by hand.** It needs no fix, and mended all three runs that tried it, one of them with the workers' folders emptied and no archive. Stop the journal nodes, and copy the archive.
From the copy, delete `end-*`, `notices-*`, and what the first recovery wrote with `fork-` in its name. Set `archive` to the copy, and start the nodes. In those runs the first recovery had no archive, and its fork was the only one.

## Open: two bugs that the fix caused

Both are open. The fix stays, because the old bug took only one repeated recovery, which [the guide](../../docs/recovery.md#a-lost-majority) allows. Each of these takes more. No fix for them was tried.

**Found by.** A tester of the fix, on the running system.

**A node of a recovery that was given up undoes a fork that should stay.** The first recovery forks the archive. The second, from a better disk and never with the archive, is given up for the first one's disk, so the third needs no fork.
A node of the second then starts with the archive set. Its era is later than the last fork's, so it undoes that fork before its peers stop it. Archiving stops, reads of old jobs' logs time out, and a restore returns the history that was given up.
It wrote the fork in three runs of three with its peers paused for 3 s, and in one of four without. Starting that node with an empty folder mended it.
The hole is older: without the fix, the same node forks the archive through `leaveAbandoned` if its log still has the entries, as with a `keep_local` of 1 h. The fix extends it to logs that have let them go.
`TestANodeOfAGivenUpRecoveryUndoesNoFork` shows it, and is marked as expected to fail.

**A missing parent archive stops archiving.** A restored cluster forks its archive, and a later recovery needs no fork. A node then restarts while the archive that the cluster was restored from is away.
If the lane has more inherited segments than its own, the search in `leadingTo` reads an inherited one, and `takeBack` returns that error at each step. Without the fix, archiving goes on.
It is reported as a problem, and ends when the parent is back. The guide says to keep the parent.
`TestAMissingParentArchiveStopsNoArchivingAfterARecovery` shows it, and is marked as expected to fail.
