# Replies that a Go session dropped

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** A session with a slow callback missed up to a sixth of its replies across a restart of a node, with no error. So did one whose job had a part far behind.

**Found by.** A tester of the second release.

**Cause.** Three guesses. One stream's backlog vouched for another that had opened a second earlier. A reply that trailed by 4,096 passed for a repeat. Any part's reply moved the epoch from which the job's log is read.

**Fix.** A reopened stream becomes whole only by the logs, which are read once no stream is whole. The session remembers every number that it has seen, as runs, until a whole stream's `through_epoch` passes it. Logs are read from there.

**Tests.** `TestABacklogDoesNotVouchForANewStream`, `TestAReplyIsPassedOnHoweverFarItTrails`, `TestTheLogIsReadFromWhereANodeHasVouchedForEveryPart`.

**Cost.** The second of a session's nodes to restart makes it read the logs. While nothing is verified, or at nodes of an earlier release, a session keeps 24 bytes for each reply of a part that also answers others.
