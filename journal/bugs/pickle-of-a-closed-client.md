# A pickle is of no use where its client has been closed (open)

**How it shows.** A Python program pickles a job, closes its client, and loads the pickle while the first job or client is still referred to. Every call raises `RuntimeError`. In another process the same pickle works.

**Cause.** All pickles of one object give one object in each process, so that a pool's tasks share connections. At home that object is the original, closed or not.

**State.** Open. Find the job by its id with a new client.

**Test.** `test_a_pickle_outlives_its_client_in_the_same_process`, expected to fail.
