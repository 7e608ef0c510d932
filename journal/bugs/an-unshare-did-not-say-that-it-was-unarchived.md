# An unshare did not say that it was unarchived

**How it showed.** While the archive was down, `unshare` and `hold` reported plain success. A recovery or a restore then gave the access back, or let the horizon delete the job.

**Found by.** Reading.

**Cause.** The gateway waits 2 s for [the notice](a-recovery-undid-an-unshare-or-a-hold.md), and then answered alike whether or not it was posted.

**Fix.** The answer has `unarchived`. The command prints a note, Python warns, and Go's `AmendAndTell` returns it. A repeated request posts the notice again, so it can be repeated until the warning ends.
An error was rejected: the change is in force, clients would retry it without end, and taking access away must work while the archive is down.

**Test.** `TestAnUnshareOrAHoldSaysUntilItsNoticeIsArchived`.

**Left.** The change can still be lost, though no longer unannounced. A revocation of a token and a removal of a node do not say it.
