# A trial of shares dropped members' requests

**How it showed.** `shares try` said that a request would wait 3.5 s behind 9 s of turns.

**Found by.** An independent tester (a model).

**Cause.** Members ended later in the trial, so the next ones started after their recorded requests, which the grid rejected.

**Fix.** In a trial, plans start each job in its recorded epoch.

**Test.** `TestMembersKeepTheirRecordedRequests`.
