# A call and its retry differed if a service passed the address on

**How it showed.** The asked part gave a message's `origin` to a service, which gave it to another part. That part replied, and the asked part replied later.
The first `Send` with `wait_ms` could return the later reply, and its retry the earlier.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A copy [called a reply doubtful](a-later-reply-for-a-lost-one.md) only if its part had written to another part of the same job since the question.

**Fix.** In a job of several parts, only a reply in the question's own epoch is sure. To count calls and commands as well would still have missed an address that goes
by a reply, by the log, or by a guess. No record or rule changes.

**Tests.** `TestACallAndItsRetryAgreeThoughAServicePassedTheAddressOn`, `TestOnlyAReplyThatMustBeTheFirstIsSure`.

**Cost.** In such a job, a call whose reply takes more than that epoch waits until it is verified. Jobs of one part, and `Replies` streams, are as fast as before.
