# A later reply for a lost one

**How it showed.** A job replies several times to one message. A first attempt with `wait_ms` returned a later reply if both copies' pushes of the first were lost,
or, with no loss at all, if another part's push overtook it. Its retry returned the first.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A call took the first push for its address, and nothing in a push said whether it was the first.

**Fix.** A gateway gets each part's replies in order, or [word of a gap](../replies.md). A call keeps its first push only if no gap reaches the question's epoch, the asked part gave it, and in a job of several parts, it is of
the question's epoch. Otherwise the call reads the log. Among the replies of one epoch, the log's reader prefers the asked part's, so the two agree. No record or rule changes.
Before there was a cursor, the copies remembered each question and marked the doubtful replies.

**Tests.** `TestOnlyAReplyThatMustBeTheFirstIsSure`, `TestACallTakesNoLaterReplyForOneThatWasLost`, `TestAReplyWithoutItsPayloadKeepsLaterOnesFromItsCall`.

**Cost.** A reply from another part, or a later epoch's from one of several, waits for its epoch to be verified. If one request's messages are saved in different epochs, the earliest counts for all.

The first rule, which watched only messages between parts, [was too narrow](an-address-passed-on-by-a-service.md).
