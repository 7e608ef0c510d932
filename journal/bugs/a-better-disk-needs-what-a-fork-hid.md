# A recovery that is repeated from a much better disk ended the archive

**How it showed.** A recovery from a stale disk forked the archive. The operator then accepted the loss again from a better disk, whose log began after the stale one's end, as it can once `keep_local` has passed. In these runs that was 1 s.
No lane was indexed or archived again: "it holds a history from which this node's log does not go on", or a receipt "is not in the archive". The logs of jobs between the two disks could not be read, `reprise replay` failed,
and a restore returned the first recovery's history. New jobs ran. It showed in three runs of three: with the archive set for the second recovery, without it, and with the workers' folders emptied too. The first had no archive in any.

**Found by.** The author of an attempt to fix [a repeated recovery's era](a-repeated-recovery-ends-the-archive.md), on the running system, with and without that attempt.

**Cause.** The better log has let go of segments that the first recovery's fork hides. A later fork could only keep a beginning of the present history, so nothing led back to them. Their objects are still in the archive.

**A first fix, and how it failed.** In the third release, a replica in a later era could write a fork that undid earlier ones. A tester found two bugs in that, on the running system.

- A node of a recovery that had been given up undid a fork that should have stayed, before its peers stopped it. Archiving stopped, and a restore returned the abandoned history. That showed in three runs of three with its peers paused for 3 s, and in one of four without.
- After two recoveries of a restored cluster, the search for the segment to go back to read the old archive at each start. While that was away, archiving stopped.

**Fix.** Nothing writes forks. Each recovery draws a [lineage](../lineages.md) with its own prefix, so no history hides another, and a stray can add only to its own. A lineage's inherited segments are found once, and recorded in its origin.

**Tests.** `TestANodeOfARecoveryThatWasGivenUpSpoilsNothing` and `TestARestoredClusterArchivesAfterTwoRecoveriesWhileItsOldArchiveIsAway`, on real nodes.
