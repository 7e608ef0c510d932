# Workers remembered the old cluster after a restore

**How it showed.** A restored cluster refused to start, at once or after its first power cut, if its workers had kept their folders.

**Found by.** A tester of the second release.

**Cause.** A witness's record named no cluster, and the old one's terms were higher.

**Fix.** A worker drops its `witness` and `topology` files if its folder has another id than its configuration, or if most journal nodes are of another restore. See [the cluster's identity](../identity.md).

**Tests.** `TestWorkersFollowARestoreThatKeepsTheCredentials`, `TestAnEarlierReleasesFolderIsOfAClusterWithoutAnID`.

**Cost.** After a restore that keeps the credentials, each worker and agent starts again once, within its process.
