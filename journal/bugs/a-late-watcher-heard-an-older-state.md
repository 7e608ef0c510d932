# A late watcher heard an older state after a newer one

**How it showed.** After a node's restart, a watcher heard `cancelling`, or a tag's first revision, and then `running` without the tag. No end went back.

**Found by.** An independent tester (a model). The last release has it too.

**Cause.** The list of what it had missed names the epoch of its first page, and its later pages are newer. The feed then went on from that epoch, with every state since.

**Fix.** After such a list, as at a stream's start, the watcher waits until the feed has reached the present, and gets only each job's last state up to there.

**Test.** `TestAWatcherHearsNoStateThatIsOlderThanItsList`.

**Cost.** One more question to the grid for each list.
