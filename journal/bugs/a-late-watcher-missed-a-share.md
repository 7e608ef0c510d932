# A late watcher missed a job that was shared after its end

**How it showed.** A job ended, and was then shared. A reader who resumed `WatchJobs` from before that heard of the job within 30 s, and otherwise never.

**Found by.** A tester, on the running system.

**Cause.** A watcher that has missed changes was sent an ended job only if the end was among them. An ended job can still be shared, or marked as untrusted.

**Fix.** It is also sent each job that is shared with it or untrusted, and that ended in the ten minutes before its epoch. The grid keeps none for longer, so no older one can have changed.

**Test.** `TestALateWatcherHearsOfAnEndedJobThatWasSharedMeanwhile`. No test covers the mark.

**Cost.** Such a watcher may hear of those ends again, and of all such jobs if the time of its epoch cannot be read within 2 s.
