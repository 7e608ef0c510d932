# The generator's grid saved a checkpoint too early

**How it showed.** In the lineages of seed 2701100700954, a data lane could not get the marker of epoch 24 after a recovery. One control replica had kept a log that began after that seal.

**Found by.** Fresh seeds.

**Cause.** The [generator](../lineage-generator.md), and not the product. A recovery drops a log whose checkpoint it has cut off. A real host saves the grid's checkpoint only after its epoch's hash, which is cut if any lane lacks that marker.
The stand-in saved it once the control lane alone was verified, so the checkpoint outlived the cut.

**Fix.** The stand-in waits for the hash. No check changed. The three pinned seeds keep the old order, and so their plays.

**Test.** `TestAControlReplicaThatHasLetGoOfAMissingMarkerStartsAfresh`. It fails as the seed did with the old stand-in, and also with the new one if the recovery keeps such a log.
