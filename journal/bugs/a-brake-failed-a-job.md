# A brake failed a job

**How it showed.** Four processes of a part each sent another part 10 kB twice a second, while `main` asked a helper in its own part with a timeout of 2 s. After a lane's outage of 12 s that timeout had run out, and the job had failed. No release has this.

**Found by.** An independent tester (a model).

**Cause.** [A brake](../brakes.md) let no step begin while it rested, but timers fired. Each sender in the queue then cost every other process a second of logical time. We had reasoned that a cell which is late anyway loses nothing, which holds only for what it does with others.

**Fix.** A brake holds back timers, and no steps. It holds back none while one process has a timeout and another has a timer. Resting only the senders would not do, as a helper may be one.

On the way we found that a braked cell's next wake went by a time that checkpoints do not keep, so it could differ in a copy that had just loaded one.

**Tests.** `TestABrakeMakesNoTimeoutRunOutAndNoReplyWait` and `TestABrakedCellWakesAtTheSameTimeAfterACheckpoint`.

**Cost.** Fewer floods are slowed; the design lists them.
