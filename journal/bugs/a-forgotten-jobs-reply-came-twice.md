# A forgotten job's reply came twice

**How it showed.** A Go session called `Forget` when a job's only reply came. It got each of 50 replies twice.

**Found by.** A tester, on the running system.

**Cause.** `Forget` dropped the numbers that had been seen, so the second listener's copy was new.

**Fix.** They are kept until a stream has vouched for their epochs, after which a repeat is told by its epoch.

**Test.** `TestAReplyIsNotRepeatedOnceItsNumberIsForgotten` and `TestAForgottenJobsRepliesAreReadFromTheLogOnce`.

**Cost.** A resumed session, or one at nodes that vouch for no epoch, keeps those numbers until it ends.
