# A session expired while its batch arrived

**How it showed.** A run of 15 MB over a slow link always failed as expired after 60 s, though a message came every 3 s.

**Found by.** An independent tester (a model).

**Cause.** The door keeps a batch until it is whole, so the session saw no request meanwhile.

**Fix.** The door tells a session that would expire until when the rest is due.

**Test.** `test_a_session_does_not_expire_while_a_batch_is_arriving`.

**Cost and limit.** An abandoned batch keeps its session for up to a minute, but not its turn.
