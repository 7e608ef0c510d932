# A watcher heard of an ended job as running (open for large lists)

**How it showed.** A watcher that had missed changes heard that two jobs had ended. Its node was being replaced, so it resumed at another, and heard that they were running, and then of their ends again.

**Found by.** The promise check, in `avail-mid-replace`, once.

**Cause.** Present states were sent under the old epoch, and the new one was named only after the catalog had been read too. A node that still has the updates since the old epoch sends each of them.

**Fix.** The states are held until the new epoch is known, and go out with it, if they fit in one response of 1 MiB.

**Test.** `TestALateWatcherHearsOfEndsWithTheirEpoch`.

**Cost.** A watcher that has missed changes holds up to 1 MiB more, and hears of them after the catalog has answered.

**What remains.** A longer list still goes out under the old epoch, since holding it all would be unbounded. `TestALateWatcherHearsOfManyEndsWithTheirEpoch` is expected to fail.
A job that ends while the list is being read can also be told before its epoch. Left to try: a resumed stream sends only each job's latest state, which loses the changes in between.
