# A worker went back to a lineage that a recovery had replaced

**How it showed.** After two recoveries, the journal nodes' folders from between them were put back and started without a recovery. A worker of the second recovery followed them.

**Found by.** [The generator](../lineage-generator.md): seed 730006925, one of 10,000.

**Cause.** An origin's chain of parents did two jobs: it said where inherited segments lie, and which lineages had ended. The middle lineage had never reached the archive, so the archive's origin of the last one skipped it, and nodes took that origin for their own.
Then nothing knew that the middle lineage had ended: no worker, no journal node, and not the archive. The first guess, that `Rejoin` writes a lineage without its origin, was a second hole, but not this seed's.

**Fix.** An origin lists the ended lineages apart from its parents. Each folder keeps the union of all such lists that it has heard, also when it follows another lineage.

**Tests.** `TestNoWorkerGoesBackToAReplacedLineage` and `TestWordThatALineageHasEndedSpreadsAndLasts`. The generator now checks every ancestor, in the worker and in the archive.
