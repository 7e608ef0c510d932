# The handle of a lost job took another job for its own

- **Showed.** After a recovery or restore gave job ids out again, an old `Job` returned the new job's status, result and records, and could cancel it.
- **Found by.** This is not on record.
- **Cause.** A handle knew its job only by id.
- **Fix.** Each call names the last recovery that its job is known to have outlived, and a node that knows of a later one refuses it without acting. The handle then
  reads the job, and compares its owner, program and time of submission. If they match it goes on, and otherwise it raises `data_loss`. Every status is compared so.
  A stream that has begun ends with `data_loss`. Pickles of connections and sessions keep the recovery that they were opened under.
- **Also.** `reprise restore` did not raise that number, so under the old addresses and credentials no client was told. It now holds the second of the restore, above the era of the last recovery.
- **Test.** `test_a_handle_never_takes_another_job_for_its_own`, `test_a_restore_under_the_same_addresses_and_credentials_is_told_too`.
- **Cost and limits.** One more read for each handle after a recovery. `client.job(id)` finds whichever job has that id now. If a second restore runs on a clock that reads
  earlier than the first did, a client that lived through both is told of it only by a job's status.
