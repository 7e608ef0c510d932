# A recovery stopped the only survivor of a restored cluster

**How it showed.** A cluster that had once been restored lost two disks of three, and its archive. With `--accept-loss`, the node that held the journal stopped: "on different sides of a restore". It advised an empty folder.

**Found by.** A tester, on the running system.

**Cause.** A recovery runs before any link, so only the archive could tell an empty node which restore its cluster is of. Without it, the node saved the plan's topology, and from then on passed for one of a cluster that was never restored. Two such nodes outvoted the survivor.

**Fix.** Each recovering node says whose folder it has, and the plan bears that name. An empty node saves it before it takes up the plan. Folders of two names get no plan, and a late node of another name stops, in both cases before any log is changed. Until now, a folder from before a restore could have been taken for the best log.

**Test.** `TestARestoredClusterRecoversWithoutItsArchive`.

**Cost.** A field in `StandResponse` and one in `RecoveryPlan`.

**With a damaged record.** If the only survivor's file `identity` was damaged too, the nodes agreed that the cluster was never restored, and then took its own archive for another cluster's.
The file `origin` has the restore's name as well, and a journal node now goes by that. `TestARestoredFolderKnowsItsRestoreAlthoughItsRecordIsDamaged` shows it.
Only the loss of both files, with every other disk and the archive out of reach, leaves nothing that has the name.
