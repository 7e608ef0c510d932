# A partial restore stopped at a lost ancestor, or at a damaged byte

**How it showed.** `restore --partial` saved nothing if an ancestor had lost its origin or its whole archive, or if a recent segment or receipt was damaged.

**Found by.** An independent tester (a model).

**Cause.** It accepted the loss of only the chosen lineage's origin, and found lost segments only by listing names.

**Fix.** An ancestor whose origin is lost or damaged is read as one without a parent, and one that is gone is left out. Each lane's last segments are read back through three sound checkpoints, and a damaged one counts as lost. The restore lists all these.

**Test.** `TestAPartialRestoreDoesWithoutAnAncestorOrADamagedEnd`.

**Cost.** A partial restore reads those segments once more, and gives up the whole of a damaged one. It cannot tell an ancestor's archive that is lost from one that is not mounted.
