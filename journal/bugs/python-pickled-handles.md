# A pool that does not fork could not be given a job

- **Showed.** `pool.map(job.send, ...)` raised a pickling error. Under `spawn` and `forkserver`, the defaults on macOS and from Python 3.14,
  no client, session or backend could reach a worker, and no job could be returned from one.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** Handles hold locks and TLS state.
- **Fix.** Each is pickled as the way to make it again. All pickles of one handle give one object in a process, so tasks share connections.
  A batch arrives on a session that keeps every reply, since the one there may have passed over its replies.
- **Test.** `test_jobs_and_connections_pass_to_a_pool_and_back`, `test_sessions_and_batches_pass_to_a_pool_and_back` and `test_backends_and_their_jobs_can_be_pickled`.
- **Cost and limits.** Closing a client that arrived as a pickle does nothing, since the next task has the same one.
