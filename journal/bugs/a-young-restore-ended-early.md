# A restore of a restored cluster ended earlier than that had begun

**How it showed.** A cluster was restored through epoch 8, and lost before it had archived anything. A restore from its archive ended at epoch 4, although the old archive had the rest.

**Found by.** Reading a seed's log in [the generator](../lineage-generator.md), which now checks it.

**Cause.** A restored lane inherits only the segments before its checkpoints, and archives the rest again after it starts.

**Fix.** Until a lineage has archived as much as it began with, it is read as its origin's extent. A first fix returned the parent in its place. A recovery then had no ancestor in its own archive, and could not begin there, in 2 of 400 seeds.
