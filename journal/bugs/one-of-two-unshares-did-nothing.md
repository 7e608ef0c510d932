# One of two unshares did nothing

**How it showed.** Two `unshare`s of one array at once both succeeded, and one name kept its access to a member.

**Found by.** An independent tester (a model). A fix had caused it.

**Cause.** Both asked for the next revision. The loser saw that revision, and a parent that looked as it wished, since the names were only on members.

**Fix.** An array keeps a hash of the change that last covered it. A gateway reports success only if that is its own.

**Test.** `TestRivalChangesThatLeaveAnArrayAsItIsAllReachItsMembers`.
