# A later reply for a lost one

**How it showed.** A job replies several times to one message. A first attempt with `wait_ms` returned a later reply if both copies' pushes of the first were lost,
or, with no loss at all, if another part's push overtook it. Its retry returned the first.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A call took the first push for its address, and nothing in a push said whether it was the first.

**Fix.** A copy remembers the questions that its cells are given. It marks a reply `doubtful` unless it is the asked part's first, and in a job of several parts, is of
the question's epoch. A call takes no doubtful push, and reads the log at once. Among the replies of one epoch, the log's reader prefers the asked part's, so the two agree. No record or rule changes.

**Tests.** `TestOnlyAReplyThatMustBeTheFirstIsSure`, `TestACallTakesNoLaterReplyForOneThatWasLost`, `TestACallTakesOnlyAPushThatMustBeTheFirst`.

**Cost.** A reply from another part, or a later epoch's from one of several, now waits for its epoch to be verified. So does one whose question came before both copies began.

**Not covered.** Workers of earlier releases mark nothing. The first rule, which watched only messages between parts, [was too narrow](an-address-passed-on-by-a-service.md).
