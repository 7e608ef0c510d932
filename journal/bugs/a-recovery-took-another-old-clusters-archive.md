# A recovery could take another old cluster's archive

- **Found by** a reading of the design.
- **How it showed.** With no log left, a cluster of an earlier release could go on from another's archive.
- **Cause.** Such clusters have no id.
- **Fix.** The recovery compares the first operator's token with the archive's. `--lineage` overrides that.
- **Test.** `TestALostNoticeOrFirstTokenIsWrittenAgain`
- **Limit.** An archive that has no hash of that token passes. The test covers the comparison, and no whole recovery.
