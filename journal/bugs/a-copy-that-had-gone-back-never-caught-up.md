# A copy that had gone back never caught up

Fixed before any release had it. Found by reading.

**What happened.** If no replica supplies a shard's latest checkpoint, or it cannot be loaded, a copy starts from an earlier one. The rule for [returning workers](../catching-up.md) then found that copy far behind
the latest checkpoint, and had it start again and again, unless it had little to run. Once two copies of a shard were in that state, no newer checkpoint could come, so the shard's jobs stood still for good, and no epoch got a hash.

**Why no test saw it.** Simulated copies take no time, so in `TestAClusterOutlivesEveryCopyOfItsPacks` they had caught up by their first tick.

**The fix.** A copy tries each checkpoint once. If it has had to go back, it runs twice as long before each further try, so it gets to the present even if it can load none of the checkpoints that others store.
`TestACopyThatHasGoneBackGetsToThePresent` has both cases.

**On real processes,** with a job that had used three quarters of a core for a minute, we deleted its lane's packs. In the next 70 s the copies started again 36 times, and no epoch was verified. With the fix, the same folders were healthy by then.
