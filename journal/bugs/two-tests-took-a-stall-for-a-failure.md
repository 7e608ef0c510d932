# Two tests took a stall for a failure

**How it showed.** Both failed in a run whose processes stalled for 6 to 30 s. `TestAJobThatQueuedOpensOnItsWork` had a job that took 6 s to end.
In `test_a_silent_node_is_left_for_another`, the probe of the devices missed three windows of 1 s.

**Found by.** CI.

**Cause.** The tests'. The page skips a job's wait only if that was most of its life, and the first test took this for granted.
A session gives a command three tries, as documented, and the probe took their end for a cluster that stays unwell.

**Fix.** The first test reads its job's times. If the job was not mostly one quiet wait, it queues another behind a window twice as long. It looks at the page once, with the same assertions.
The probe sends its command again if it lost its window or timed out. It must still succeed within the same minute, and any other error fails at once.

**Test.** With five pauses of up to 4 s in each run, the first failed 2 of 20 runs before, and none of 20 after.
With the agents paused for 1.6 s twelve times in a row, the old probe failed with `window_ended`, and the new one passed.

**Cost.** None without a stall.
