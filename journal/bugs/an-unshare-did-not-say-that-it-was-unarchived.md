# An unshare did not say that it was unarchived

**How it showed.** While the archive was down, `unshare` and `hold` reported plain success. A recovery or a restore then gave the access back, or let the horizon delete the job.

**Found by.** Reading.

**Cause.** The gateway waits 2 s for [the notice](a-recovery-undid-an-unshare-or-a-hold.md), and then answered alike whether or not it was posted.

**Fix.** The change takes effect, but is not confirmed. The gateway waits until the archive [has taken nothing for 5 s](a-sound-archive-left-changes-unconfirmed.md), and its answer then has `unarchived`, as has that of a token's revocation. The command fails, Go returns `ErrUnarchived`, and Python raises `Unavailable`.
The node keeps trying by itself, and a repeated request waits for the notice again.

| Rejected | Why |
|---|---|
| A warning, which was the first fix | A program took the change for saved. |
| An error from the server | Clients of the last release would repeat it without end, or stop where they used to work. |
| To refuse the change itself | Taking access away must work while the archive is down. |
| To keep the change through a restore | Only the archive is left then, and it has had no write since the change. A cluster in which nothing was unshared leaves the same archive. |

A script's own `hold` is not failed, since jobs go on while the archive is down.

**Tests.** `TestAnUnshareIsNotConfirmedBeforeItsNoticeIsArchived`, `TestAnUnshareOrAHoldSaysUntilItsNoticeIsArchived` and `TestARevocationIsUnarchivedUntilARoundAfterItSucceeds`.

**Left.** Clients of the last release, a removal of a node and the revocation of a node's key still report success.
