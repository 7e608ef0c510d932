# Lanes did not fit together after a recovery

**How it showed.** With more nodes than replicas, a sound lane committed a marker that stopped its replicas at every start, or a lane never got another marker, or only some nodes went back to the archive.

**Found by.** A tester of the second release.

**Cause.** Each lane, and each node, decided alone.

**Fix.** The [plan](../recovery.md) cuts every lane to what the others hold, or takes all of them back to the archive.

**Tests.** `TestLanesAreCutOnlyWhereTheyRestOnWhatIsLost`, `TestARecoveryGoesOnFromTheBestLogsThatFit`, `TestTheFlagCostsASoundClusterNothing` and `TestALaneWithNoLogLeftDoesNotTakeTheOthersWithIt`.

**Cost.** Every journal node stops for the recovery. Lanes that rest on lost entries lose their later ones too.

**What failed.** A lane that was cut to before its first marker took its own past in the archive for another cluster's. The archive's name now vouches for it
(`TestALaneThatARecoveryBeganAgainIsArchivedBesideItsPast`).
