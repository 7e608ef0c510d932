# A stream went on for a second after an unshare

**How it showed.** A node that already refused a reader's `GetJob` could still send her open `Logs` new records, for up to a second. That is within the promised 3 s, but the rule is that every answer is judged as it leaves.

**Found by.** Us, by reading, while writing the test that calls every method by every route across a revocation and an unshare.

**Cause.** Only single answers were judged as they left. A stream was ended by its lease.

**Fix.** One interceptor judges both. A stream may rest on thousands of jobs, so it judges them again only when the node has heard of an amendment. The lease remains for idle streams, and for changes of a project's members.

**Test.** `TestAStreamsAnswerIsJudgedAsItLeaves`. `TestNoMethodOutlastsItsCallersAccessByAnyRoute` takes its methods from the API's descriptors, so a new one is tried at once. It uses four protocols, batches and pipes, one's own and another's, and three nodes. On a starved machine it also showed a reply that left just after its node knew of a revocation, since a request hears of that through another goroutine. So each message now looks at the token itself. The test does not cover the routes for files and runners, or the web page's proxy.

**Cost.** One atomic read for each message of a stream.
