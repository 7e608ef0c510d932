# Two tests took a stall for a failure

**How it showed.** Both failed in a run whose processes stalled for 6 to 30 s. `TestAJobThatQueuedOpensOnItsWork` had a job that took 6 s to end.
In `test_a_silent_node_is_left_for_another`, the probe of the devices missed three windows of 1 s.

**Found by.** CI.

**Cause.** The tests'. The page skips a job's wait only if that was most of its life, and the first test took this for granted.

**Fix.** The first test reads its job's times. If the job was not mostly one quiet wait, it queues another behind a window twice as long. It looks at the page once, with the same assertions.

**Test.** With five pauses of up to 4 s in each run, the first failed 2 of 20 runs before, and none of 20 after.

**Cost.** None without a stall.
