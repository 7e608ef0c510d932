# A test waited for exactly three notices

**How it showed.** `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem` once gave up waiting for a notice.

**Found by.** CI.

**Cause.** Not proved, as it did not say how many there were. By reading, a request that is tried again can leave a second notice, and the count then passes three.

**Fix.** It demands a notice for each of the three jobs, as a second reader (a model) advised. A notice that is really lost still fails it.

**Test.** That test.
