# A pickle was of no use where its client had been closed

- **Showed.** A program pickled a job, closed its client, and loaded the pickle. Every call raised `RuntimeError`. In another process the same pickle worked.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** All pickles of one object give one object in each process, so that a pool's tasks share connections. At home that was the original, closed or not.
- **Fix.** An object whose client is closed no longer stands for its pickles. The next one makes a new object, as it would elsewhere.
- **Test.** `test_a_pickle_outlives_its_client_in_the_same_process`.
- **Limits.** A pickle that is loaded while its client is open is the original, and ends with it.
