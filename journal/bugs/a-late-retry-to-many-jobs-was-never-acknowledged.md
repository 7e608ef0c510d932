# A late retry to many ended jobs was never acknowledged

**How it showed.** In a crowded lane, one request of messages to 10,000 jobs was repeated 30 s after they had ended. Every retry for a minute got `unavailable` from a healthy cluster.

**Found by.** An independent tester (a model), by reading and then on a cluster.

**Cause.** A lane names one cell whose sessions it has forgotten. The gateway searched that cell's inputs, offered the rest again, and gave up after 2 s. Each retry began anew. Each search also carried every marker, through to the end.

**Fix.** The gateway searches for all of the piece's streams at once, but for those of jobs that it knows to be live. A search leaves out the markers, and stops once it has found the request's messages.
What it has read is kept for the next retry, in steps of 65,536 epochs. A search that reached the present stays good for a minute, or retries of new messages would chase it for ever.

A lane could have named all the cells. That changes what nodes say to each other, and would not have kept any progress.

**Tests.** `TestALateRetryToManyEndedJobsTakesFewRounds` and `TestEachRetryKeepsWhatTheLastHasSearched`. The tester's first retry is now acknowledged.

**Cost.** Up to 131,072 results of searches in each gateway, which is about 25 MB.
