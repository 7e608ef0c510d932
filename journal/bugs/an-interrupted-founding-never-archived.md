# An interrupted founding never archived

**How it showed.** After a `cluster wait` was interrupted and repeated, the cluster took jobs, but archived nothing, for good. It reported that the archive "lacks the beginning of the lineage". No release had this.

**Found by.** `TestAFoundingMayBeInterruptedAndRunTwiceAtOnce`, which hung when it was repeated on busy cores.

**Cause.** Naming an archive makes the lineage's folder, and then writes its origin there. The founding took the folder alone for a finished naming, so an interruption between the two was never made good.

**Fix.** An archive counts as named only once a node can read the origin.

**Tests.** `TestAFoundingThatBrokeOffInTheArchiveFinishesThere`.
