# A job from the original disks bore the restore's number

**How it showed.** A Python client knew a restored cluster. The original disks were put back, and its `submit` succeeded there, but every call on the handle failed after 30 s. Once the restored disks were back, its `cancel()` cancelled another's job.

**Found by.** A tester of the fix for [the handle of a lost job](python-handle-of-a-lost-job.md), on the running system.

**Cause.** A submission named no history, so any cluster served it. Its handle took the highest number that the client had seen. By reading, the Go client did the same with the id.

**Fix.** Every Python call, and `Submit` in Go, names the latest number that the client knows. A node of an earlier history refuses it, and says to open a new client. After a later one, the call is repeated with that number.
Go no longer puts calls of two histories in one batch.

**Tests.** `test_a_job_comes_only_from_the_history_that_the_client_knows_or_a_later_one` and `TestAJobIsSubmittedOnlyToTheHistoryThatTheClientKnowsOrALaterOne`.

**Cost.** One more request for a client's first such call after a recovery or a restore.
