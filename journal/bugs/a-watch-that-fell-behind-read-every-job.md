# A watch that fell behind read every job

**How it showed.** At about 9,000 starts a second, a watch of jobs [fell tens of seconds behind](../at-the-limits.md#a-surges-ends-are-reported-late), and stayed so until the surge ended.

**Found by.** The benchmark.

**Cause.** A watcher that falls out of its node's feed was served by a list of all its jobs in the grid, and then of all that it had ever had. By the end of that, the feed had moved on again.

**Fix.** It takes only live jobs from the grid, and searches the catalog's column of end times for the rest. The control lane's inputs in the missed epochs say which ended jobs were amended, and the search reaches back to the oldest of those.
If the history does not give those inputs in 2 s, as after a long absence, it reads every job as before.

**Test.** `TestAWatcherThatCatchesUpReadsNoJobThatHadEndedBefore`. The surge needs 32 cores, and was not run again. Why a watcher first falls out is still not known.

**Cost.** The search still passes over one column of every 1,024 jobs. A missed end now always comes from the catalog, so a large result is left out, as it already was for most.
