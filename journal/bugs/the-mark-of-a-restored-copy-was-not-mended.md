# The mark of a restored copy was not written again

**How it showed.** A restored cluster's archive lost `inherited-whole`. After a restart the cluster read the old archive in place of its copy, and nothing could be restored once that was retired.

**Found by.** An independent tester (a model).

**Cause.** Only the restore wrote that object.

**Fix.** The patrol writes it again if its node has opened the copy.

**Test.** `TestARestoredClusterNeedsNoOtherArchive`.

**Limit.** If it is lost while every node is stopped, none knows that the copy is whole. Any file of that name puts it back.
