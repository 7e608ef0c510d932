# Each unread `backend.run` kept a thread and a socket

- **Showed.** With a limit of 256 files, run 251 failed, and blamed the cluster.
- **Found by.** A tester of the second release.
- **Cause.** Each session listened for pushes from its start until its results were read.
- **Fix.** A session listens from its first request. Beyond 16 streams, those that have been idle longest are closed, and their replies come
  from the log.
- **Test.** `test_sessions_whose_results_are_unread_keep_few_threads`.
- **Cost and limits.** A session that lost its stream opens another when it is next used.
