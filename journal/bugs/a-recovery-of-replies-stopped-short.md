# A reading of missed replies could stop short

**How it would show.** A Go session whose two streams had ended would miss replies, with no error.

**Found by.** Reading, while tracing [other lost replies](forgetting-a-job-lost-its-replies.md). No run is known to have shown it.

**Cause.** The session read the logs through the epoch after `GetCluster`'s, as the manual told every client to. But that call answers without a majority, with the last epoch that its node has heard of. Replies between that epoch and the new stream's opening were never read.

**Fix.** `ReadReplies` takes `through_now`. The node then asks for the open epoch by a read that needs a majority, or refuses.

**Test.** `TestRepliesAreReadThroughNowOrNotAtAll`.

**Cost.** One such read for each 1,024 jobs, in place of a survey of all lanes.
