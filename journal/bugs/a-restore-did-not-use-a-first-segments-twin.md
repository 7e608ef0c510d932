# A restore did not use a first segment's twin

**How it showed.** It refused an archive that lacked a lane's first kept segment.

**Found by.** An independent tester (a model).

**Cause.** Only a running cluster's patrol read the twin.

**Fix.** A reader without a cluster takes the twin of a missing object. A restore mends its own copy from that, and a recovery mends the archive.

**Test.** `TestARestoredClusterNeedsNoOtherArchive`.
