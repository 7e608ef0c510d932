# Revoking one's own token seemed to fail

**How it showed.** With a journal node down, the call could fail with `unauthenticated`, although it had worked.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The answer waits for the other journal nodes to hear of it. Meanwhile the client asked a second node, which already refused the token.

**Fix.** The Go client waits for the attempts that are under way before it believes that refusal.

**Test.** `TestARevocationOfTheCallersOwnTokenIsHeardToWork`.
