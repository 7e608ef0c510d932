# A slow node answered before it had repeated an unshare

**How it showed.** At a load average of about 500, `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem/restore` read five jobs from a restored cluster without their lost unshares and holds. After a restart they had them. A share that the test made in between was undone.

**Found by.** The project's own test, on a crowded machine.

**Cause.** By reading: `awaitHeeded` holds a node's first answers for at most `noticeWait`, 2 s, so that an archive which hangs cannot stop a recovered cluster. A node that is only slow looks the same. The fifth release has the same bound.

**State.** Open, with no marked test. Nothing is lost for good, but a reader who was shut out can read in that gap. Holding back only the answers about shared jobs, for as long as it takes, would close it, and has not been tried.
