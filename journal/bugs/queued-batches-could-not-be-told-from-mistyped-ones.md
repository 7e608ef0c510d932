# A queued batch could not be told from a mistyped one

- **Found by.** python/tests/
- **Showed.** `session.batches()` left out batches that were still queued, and a mistyped batch id waited for ever.
- **Cause.** A batch was known only by its outcomes.
- **Fix.** The receipt of a batch's last message marks it in the log. A wait raises `NotFound` once the log has been read up to the present without it.
- **Test.** `test_a_queued_batch_is_found_and_a_mistyped_one_is_not`.
- **Cost and limits.** A script's job and a session of an earlier release have no such receipts.
