# A demotion was confirmed in silence

**How it showed.** With the archive down, `share --read-only` of a controller exited 0, and a restore gave her control again.

**Found by.** An independent tester (a model).

**Cause.** When [a warning became a failure](an-unshare-did-not-say-that-it-was-unarchived.md), the clients heeded `unarchived` only for an unshare or a hold.

**Fix.** They heed it for readers too. The gateway sets it only for the request's own notices, so adding a new reader still works while the archive is down.

**Test.** `TestADemotionIsNotConfirmedBeforeItsNoticeIsArchived`.

**Cost.** Naming someone who is a reader already fails likewise, since that may be the repeat of a demotion.
