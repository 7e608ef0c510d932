# A node that a restore left behind entered the new archive

**How it showed.** A journal node kept its old folder through a restore with the same configuration. Its lineage had never been archived, so it wrote that lineage's origin to the restored cluster's archive.
That then listed a second history, which could not be read, and every restore from it asked for `--lineage`.

**Found by.** [The generator](../lineage-generator.md), in 18 of its first 200 seeds. It was never released.

**Cause.** The cluster's id was taken as enough to begin a lineage in an archive, and a restore may keep the id.

**Fix.** A lineage begins only in an empty archive, or beside an ancestor.
