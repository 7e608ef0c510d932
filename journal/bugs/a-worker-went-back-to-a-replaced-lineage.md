# A worker went back to a lineage that a recovery had replaced

**This bug is open.**

**How it showed.** After two recoveries, the journal nodes' folders from between them were put back and started without a recovery. Later a node of the second recovery returned, and the worker followed the old folders, which it should never do.

**Found by.** [The generator](../lineage-generator.md): seed 730006925, one of 10,000. It has not been tried on real processes.

**Cause.** Not traced, so the generator may also be at fault. `weighLineages` refuses only if the worker holds its lineage's origin. By reading, `Rejoin` writes a lineage without one, so a worker's folder can lack it.

**Tests.** `TestNoWorkerGoesBackToAReplacedLineage` is marked as a known bug.
