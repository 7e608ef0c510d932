# A metric's CSV stopped at 100 jobs

**How it showed.** `reprise jobs --metric` wrote only the newest 100 jobs' numbers.

**Found by.** An independent tester (a model).

**Cause.** It shared the default limit of the list.

**Fix.** It has no limit unless one is given.

**Test.** `test_a_metric_covers_every_job_that_is_found`.
