# Python gave up on a named job

**How it showed.** A connection made with `hear=[other]` raised `JobEnded` as soon as its own job had ended, though `other` had yet to reply. Go and a plain stream go on listening.

**Found by.** A second reading of the code. No release had it.

**Cause.** The connection asked only for its own job's state.

**Fix.** It raises `JobEnded` once every named job has ended too, and their logs are read through the last end.

**Test.** `test_a_named_job_is_heard_after_the_connections_own_has_ended`.

**Limit.** A service may never end, so `JobEnded` does not wait for one. A later `receive` returns what the service has replied since.
