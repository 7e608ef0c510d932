# A restore started a leaver's schedules again

**How it showed.** An operator revoked a researcher's token, and later the researcher. That succeeded while the archive was down, and a restore ran her schedules again.

**Found by.** An independent tester (a model).

**Cause.** A user's revocation travels in the notices of the tokens that it ends. If it ended none, it had no notice, and there was nothing to wait for.

**Fix.** Such a revocation saves a mark: a token that nobody has, revoked at once, and never listed. Its notice names the user. A history that lacks the mark repeats the revocation, once.

| Rejected | Why |
|---|---|
| A second notice of the old token | The grid holds that token as revoked either way, so nothing tells whether to repeat. |
| To repeat it whenever the user has no valid token | That would end schedules that were made since. |

**Test.** `TestARevocationOfAUserThatEndsNoTokenIsRepeatedWhereItIsLacking`.

**Cost.** Each mark stays in the grid, and shows among the acts as a node's grant and revocation.

**Left.** `--free-name` has no notice, so after a restore it may need repeating.
