# A recovery preferred a log to a longer archive

- **Found by.** Reading the rules for [stalled lanes](../stalled-lanes.md). An independent tester (a model) reproduced it.
- **Showed.** While one lane was stalled, another's best disk was from the middle of the stall. The recovery went on from it, and gave up acknowledged inputs that the archive had.
- **Cause.** A recovery compared its logs only with the archive's last verified epoch, which stands still during a stall.
- **Fix.** If some log lacks an archived segment, the planner also fits the archive's lanes. It goes back to them if some log ends further before its archived lane than any ends after.
- **Why not always go back.** An archive that failed early in a long stall would then cost every other lane hours, to save one a few seconds.
- **Cost.** None for the usual recovery, whose logs have every segment.
- **Test.** `TestARecoveryPrefersTheArchiveToALogFromTheMiddleOfAStall`.
