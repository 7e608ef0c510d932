# A later reply for a lost one

**This is open.**

**How it shows.** Found by reading. A job replies several times to one message, and both copies' pushes of the first reply are lost. A first attempt with `wait_ms` then returns a later one. Its retry returns the first.

**Cause.** A call takes the first push for its address, and nothing in a push says that it is the first.

**What would fix it.** A cell could mark the first reply to each such address, which is new state and so a new rule. To read only the log after a notice of loss is not enough, as a new copy's later replies can come before its notice.

**Test.** `TestACallTakesNoLaterReplyForOneThatWasLost`, which is expected to fail.
