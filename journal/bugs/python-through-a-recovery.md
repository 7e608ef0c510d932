# A Python connection that lived through a recovery was stuck

- **Showed.** After `--accept-loss` took back some of its messages, a connection's next `ask` failed after 30 s with "a message came before
  the one numbered before it". By reading, it would also drop new replies as repeats, and a lost batch would be awaited for ever.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** Nothing told a client that history had gone back.
- **Fix.** Responses carry `Reprise-Recovery`. Once that rises, older connections and sessions raise `data_loss`. A job's `send` raises it
  once, and then numbers its messages afresh.
- **Test.** `python/tests/test_recovery.py`, such as `test_a_client_is_told_that_history_went_back`.
- **Cost and limits.** They are told even if the recovery lost nothing of theirs. For a job's other calls, see [the handle of a lost job](python-handle-of-a-lost-job.md).
