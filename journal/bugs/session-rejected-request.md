# A rejected request was never answered

- **Showed.** Batches that were queued while the device was down, or that held a label nested 200 deep, were waited for until the session
  expired.
- **Found by.** A tester of the second release.
- **Cause.** The session took no messages while it waited for a device, so its mailbox filled. The client never read rejections.
- **Fix.** The door always takes messages. `submit`, `hold` and `ask` look for their own rejection in the log when they hear nothing, and
  raise it.
- **Test.** `test_what_is_taken_while_the_device_is_down_runs`, `test_a_command_that_the_job_cannot_read_is_refused`,
  `test_a_question_that_the_job_rejects_is_an_error`.
- **Cost and limits.** A silent `ask` makes one more request at each look. `send` and `receive` still leave rejections to the log.
