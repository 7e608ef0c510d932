# Queued commands made a journal node replay their job again and again

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** With no fault at all, a journal node warned that "no copy remembers some sends". If the job's records had left the caches, it also replayed the job from a checkpoint for each warning.
Four jobs of 220 MiB, with 3,000 commands each for windows 36 s ahead, brought 26 such appeals.

**Found by.** A tester of the fix for [stamps that no copy remembers](stamps-that-no-copy-remembers.md).

**Cause.** A command bears the epoch in which it was queued, and leaves when its window is near. By then its copy has been compared, so it makes no claim, and its receipt is audited. Copies remember 3,000 epochs,
so an older one goes to the referee. Commands leave a few at a time, and each appeal read the same block afresh.

**Fix.** The referee keeps the last 65,536 sends that it has read, and vouches for those at once. It still denies only what is missing from records that it has just read.
It warns only if a send is wrong or unknown. The same jobs now bring 4 reads.

**Test.** `TestQueuedCommandsCostOneReadAndNoWarning`.

**Cost.** About 10 MiB of a journal node, at most.

**What remains.** Each epoch in which such commands were queued is still read once, by a replay if no cache has it. With 16 MiB of cache and `node_memory_mib = 1024`, the lane's leader peaked at 600 to 700 MiB, against 110 in a build without a referee.
Verification lagged by up to 576 epochs, against 409, in one run each with ten nodes on four busy cores. An appeal also reads all of a cell's sends between its first epoch and its last, for up to 20 s.
