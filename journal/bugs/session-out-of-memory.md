# A session died of the work that it had accepted

- **Showed.** Six queued batches of 57 MiB, or cancelling one of 500,000 commands, ended the job with `out of memory`, and gave up its
  booking.
- **Found by.** A tester of the second release.
- **Cause.** Only each batch was bounded, and not their sum. A cancellation answered every command in one step.
- **Fix.** The session's main process admits each batch whole or not at all, keeps it as text, and gives a receipt. Cancelling answers one
  message's commands in each step. See [the session's door](../session-door.md).
- **Test.** `python/tests/test_session_queue.py`, such as `test_small_commands_can_fill_the_queue_and_be_cancelled`.
- **Cost and limits.** `submit` waits for the receipt, and can refuse.
