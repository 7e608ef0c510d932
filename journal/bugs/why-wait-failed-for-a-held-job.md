# `why JOB wait` failed for a held job

**How it showed.** Behind the horizon, it said only that the history had expired.

**Found by.** An independent tester (a model).

**Cause.** The queue's events are in the grid's log, of which a hold keeps nothing. The search also reached behind the horizon before it had read all that was left.

**Fix.** It reads what is left first. Then it shows the last grant or refusal in the job's own log, and says that the rest has expired.

**Test.** `TestWhyWaitAnswersForAJobBehindTheHorizon`.

**Cost and limits.** How long such a job waited, and behind whom, is not shown. Nor is a request that got no answer: a second tester saw an earlier grant given for one. So a job that is live or was cancelled still gets the error, unless a reservation is named (`TestWhyWaitGivesNoEarlierGrantForAnExpiredRequest`).
