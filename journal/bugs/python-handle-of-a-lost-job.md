# The handle of a lost job took another job for its own

- **Showed.** After a recovery or restore gave job ids out again, an old `Job` returned the new job's status, result and records, and could cancel it.
- **Found by.** This is not on record.
- **Cause.** A handle knew its job only by id.
- **Fix.** Each call names the last recovery that its job is known to have outlived, and a node that knows of a later one refuses it without acting. The handle then
  reads the job, and compares its owner, program and time of submission. If they match it goes on, and otherwise it raises `data_loss`. Every status is compared so.
  A stream that has begun ends with `data_loss`. Pickles of connections and sessions keep the recovery that they were opened under.
- **Also.** `reprise restore` did not raise that number, so under the old addresses and credentials no client was told. It now holds the second of the restore, above the era of the last recovery.
- **Found later.** A second restore on a clock that read earlier than the first's had a lower number, so a client that had lived through both could act on another job. No count can order two
  restores from one backup, as neither knows of the other. A node now refuses every request that names another restore than its own, earlier or later.
- **And then.** Two restores whose clocks read the same second had one number. It now also holds 64 bits of a digest of the restore's random name.
- **Test.** `TestARequestOfAnotherRestoreOfTheSameSecondIsRefused`, `TestARequestOfAnotherRestoreIsRefusedWhicheverClockReadLater`, `test_a_handle_never_takes_another_job_for_its_own`, `test_a_restore_under_the_same_addresses_and_credentials_is_told_too`.
- **Cost and limits.** One more read for each handle after a recovery. `client.job(id)` finds whichever job has that id now. After a restore on an earlier clock, a client that knew
  the one before gets `data_loss` for every job until it is opened anew. So may one after a restore in the same second. A restored cluster's number no longer fits 64 bits.
