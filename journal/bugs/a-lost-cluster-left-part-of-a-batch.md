# A lost cluster left part of a batch to run

**How it showed.** `session.submit` of over 512 KiB raised `Unavailable` between its messages. What had been taken ran, the session's next call added the request that was in doubt, and the caller had no `Batch` to read or cancel.

**Found by.** A tester, who suspected it; a test confirmed it.

**Cause.** Other errors cancel the part. This one did not, since the cancellation would wait as long again for a cluster that is down.

**Fix.** The error names the batch, and the session's next `submit`, `run`, `hold` or `close` first cancels it. So it does if the cancellation after another error fails.

**Test.** `test_a_submit_that_loses_the_cluster_names_its_part_and_the_next_call_cancels_that`.

**Cost.** None. Commands that were taken can run until that call, and `client.batch(id)` has their outcomes.
