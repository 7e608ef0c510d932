# A test used its script as a timer

**How it showed.** On a crowded machine, `test_a_runner_that_is_removed_hands_its_script_to_another` ended with "the cluster has not answered in time".

**Found by.** CI.

**Cause.** The test's. The job's log shows a sound handover: the second runner began half a second after its start, and had printed line 40 of 50 when the minute was over.
A line takes several commits, and the leaders' delays were about half a second. So one wait had to cover 44 lines, at up to 12 s each.
The count was also all that kept the script running until its runner was removed, so a late removal found the job done.

**Fix.** The script holds at line 45 until the test has seen it interrupted. The script's work, the assertions and the limit are the same.

**Rejected.** Fewer lines: the removal would seldom meet a script at work. A longer wait: it would notice a hang later, and leave the other race.

**Test.** With the journal nodes paused for 1.4 s again and again, the old test failed with the same words. With the removal 20 s late, the old test failed and the new one passed.

**Second reading.** The first form gave each line a minute, and not their sum. A second reader (a model) put the limit back, since the machine had been loaded ten times over. So the race with the removal is gone, but such a load would fail the test again.
