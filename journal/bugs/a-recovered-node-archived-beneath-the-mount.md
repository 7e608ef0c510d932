# A recovered node took a mount point for a new archive

**How it showed.** A journal node went through a recovery with an empty folder and without the `archive` setting. It later started with the setting, apart from its peers, while the folder was not mounted. It began an archive beneath the mount.

**Found by.** [The generator](../lineage-generator.md), in 1 of its first 400 seeds.

**Cause.** A node claims an empty place only if it has never heard that the setting names the cluster's archive. It took that word from peers only while it had the same setting. If every folder was empty, no peer had it either.

**Fix.** A node that knows of no archive takes its peers' word, and a return to the archive records it.
