# Sessions without a bound

**How it showed.** A new session for each message, to 512 parts, killed journal nodes after 3.2 million messages.

**Found by.** A tester of the second release.

**Cause.** A lane bounded only the streams that had been idle for ten minutes.

**Fix.** A lane has at most 524,288. Its leader gives a job a new one while the job has fewer than the lane has left, and otherwise refuses as busy. So one job can take half, and jobs with few are the last to be refused.

**Tests.** `TestNewSessionsAreRefusedOnlyToJobsThatHaveMany`.

**Cost.** Past half, the leader counts its streams again after each sweep. No rule or format changes.

**Later.** Short jobs reached that bound in ordinary use, so it was [doubled](../short-jobs.md#sessions-outlive-their-jobs). One job can take a quarter, which is as many as before.
