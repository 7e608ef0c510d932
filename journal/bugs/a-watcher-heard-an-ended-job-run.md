# A watcher heard of an ended job as running

**How it showed.** A watcher that had missed changes heard that two jobs had ended. Its node was being replaced, so it resumed at another, and heard that they were running, and then of their ends again.

**Found by.** The promise check, in `avail-mid-replace`, once.

**Cause.** Present states were sent under the old epoch, and the new one was named only after the catalog had been read too. A node that still has the updates since the old epoch sends each of them.

**Fix.** The node first lists the missed ends, and then sends them in the order of their epochs, after the live jobs. Each response names the epoch before the first end that it leaves out.
No update after that epoch shows a job that has been told as ended in another state. A job that ends while the list is read is left to the updates that follow.

**Tests.** `TestALateWatcherHearsOfEndsWithTheirEpoch`, `TestALateWatcherHearsOfManyEndsWithTheirEpoch`, `TestALateWatcherCanResumeFromEachResponseOfALongList`.

**Cost.** A watcher that has missed changes hears of them after the catalog has answered. The node holds 32 bytes for each missed end, and reads all but the first 1 MiB of them from the catalog a second time, without their large results.
A watcher that is cut inside a long list may hear a live job's earlier states again, and then its present one.

**What failed.** At first the states were only held for the new epoch, which could not be done for over 1 MiB. On paper, a resumed stream could send only each job's latest state, but it promises every change of the last 30 s.
