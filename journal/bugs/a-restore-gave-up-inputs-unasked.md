# A restore gave up inputs unasked

**How it showed.** When [a stalled lane's last input was lost](../stalled-lanes.md#what-is-still-lost), a restore dropped all that the other lanes had archived since, and exited with 0. It said so only once the new archive was taken.

**Found by.** An independent tester (a model).

**Cause.** Only missing objects needed `--partial`.

**Fix.** The first node refuses before it takes the new archive, if a lane would lose over 10 s that the archive has, and an input lies in them. The error also names the remedy that loses nothing, which is to start a replica that is left.

**Test.** `TestOnlyAPartialRestoreGivesUpInputsThatTheArchiveHolds`.

**Cost.** A script that restores such an archive must add the flag. Lanes' segments end up to 10 s apart even in a sound cluster, so a lower bound would refuse ordinary drills.
