# Revoking one's own token seemed to fail

**How it showed.** With a journal node down, the call could fail with `unauthenticated`, although it had worked.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The answer waits for the other journal nodes to hear of it. Meanwhile the client asked a second node, which already refused the token.

**Fix.** The Go client waits for the attempts that are under way before it believes that refusal.

**Test.** `TestARevocationOfTheCallersOwnTokenIsHeardToWork`.

**Limits.** If the attempt that took effect fails, its repeat is refused with "the token has been revoked", which is true. By that message, a test's set-up met this once at a load of 250. It now revokes the first token with its successor, and checks the same things.
