# An index outlived the end of its log

**How it showed.** After a recovery, a lane's index stopped with "digests from epoch 2 follow those through 2", and nothing more was archived. With other entries it could have listed inputs that the lane no longer has.

**Found by.** A test that was written for [another failure](the-generators-grid-saved-a-checkpoint-too-early.md). It needs a lost majority, and a node whose `wal/` has lost entries that its `history/` still has.

**Cause.** A node dropped its index only if the recovery cut its log, and this log was short already. An index that is opened compares its last segment's last marker with the log. But a data lane gets the same markers again, and often at the same entries.

**Fix.** A recovery also drops an index that has a segment beyond the lane's last kept entry. To drop every index would be simpler, but a node without its archive [cannot build one again](a-node-without-its-archive-dropped-its-index.md).

**Test.** `TestAnIndexThatHasMoreThanTheBestLogIsBuiltAgain`.
