# One node's `replicas = 1` forked a lane

**How it showed.** A journal node that started with an edited copy of `reprise.toml` ran a lane alone, beside the other two, and acknowledged inputs from one disk.

**Found by.** A tester of the second release.

**Cause.** The first topology was derived from the file at every start, and was never compared with anything.

**Fix.** The folder records the founding shape, and links begin with it. See [the cluster's identity](../identity.md).

**Tests.** `TestAnEditedConfigurationHarmsNoCluster`, `TestAnEarlierReleasesFolderKnowsItsShape`, and those of `internal/journal/identity`.

**Cost.** A file in each data folder, and a message at the start of each link.
