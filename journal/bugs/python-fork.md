# A forked Python client lost messages

- **Showed.** In a `multiprocessing` pool, 149 of 200 acknowledged messages never arrived, commands were never run, and a job's result came
  back for another job.
- **Found by.** A tester of the second release.
- **Cause.** The children inherited the sender's session and numbers, so the lane dropped their messages as repeats. They also shared one
  TLS connection.
- **Fix.** Whatever holds sockets, locks, threads or numbers is a `PerProcess`, and makes them anew in a child. A child that leaves its
  parent's `with` block ends nothing.
- **Test.** `python/tests/test_forks.py`, such as `test_every_message_of_a_pool_arrives`.
- **Cost and limits.** Each child opens its own connections. Processes that share a session see gaps in its replies, and so wait for the
  log. For pools that do not fork, see [pickled handles](python-pickled-handles.md).
