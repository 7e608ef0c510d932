# A slow worker that held its twins back was not found

**How it showed.** Only in a model of a lane. A worker was starved of cores but heard its leader in time, and the twin of every copy that lagged there
had to wait for it. The worker kept its copies, and the hashes advanced at its pace. Nor did a shard leave two starved workers that ran no other shard of the lane.

**Found by.** An earlier review, test or check. Which is not on record; it was first shown in a model of a lane.

**Cause.** A worker was [blamed](../judging-progress.md) only while a twin kept up. Both cases look like a busy job.

**Fix.** A [trial](../judging-progress.md#trials): a third copy starts on a worker that does well, and a worker is slow if that copy passes its own.
A slow worker's copy also goes as soon as two others have come as far, since they may not catch up while it stays.

Blaming whichever copy fell behind first needs no third copy, but would move busy jobs between machines of unlike speed. A worker's own measure of the time that it
waits for a core misses other kinds of slowness, and says nothing of whether another worker would do better.

**Tests.** `TestASlowWorkerIsFoundThoughItHoldsItsTwinsBack`, `TestAShardLeavesTwoSlowWorkersThatRunNothingElse`,
`TestASlowWorkerThatKeepsUpWithIdleShardsIsFoundByItsWaitingTwin`, `TestABusyJobIsSeldomTriedElsewhereAndStays`. All run in the model.

**Cost.** A busy job that lags alone on its workers gets a third copy for a few seconds, about five times in its first hour.
