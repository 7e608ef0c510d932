# A recovery that is repeated without the archive can end the archive

**How it showed.** A recovery gave up some of what the archive held, so the archive forked. The operator then accepted the loss again without the archive, from a disk that had no part in the first, and with empty folders for the workers and agents.
Once the archive was back, no lane was archived: "holds another cluster's journal". The archive still held the history of the first recovery, and a restore returned that. Jobs ran on, and their answers were right.

**Found by.** The author of the fix for [a repeated recovery's number](a-repeated-recovery-keeps-its-number.md), by reading. A tester of that fix showed it on the running system, also without the fix.

**Cause.** Only a later era than that of the last fork may fork an archive. Nothing that took part in the second recovery knew the first one's era. If the workers kept their folders, the era rose, and the archive went on.

**What to do.** Repeat a recovery with the archive if it can be read. Otherwise keep the workers' folders. `reprise cluster` reports the problem, and the logs keep all that is not archived.

**Test.** `TestTheArchiveGoesOnAfterARecoveryThatIsRepeatedWithoutIt` is expected to fail.

**What is left.** No fix was attempted, since it was found just before the release. A fork could record the recovery's number, and yield to a higher one. But a return to the archive also voids every log of a lower term,
so the terms would have to rise too, once the archive is back.
