# Cancelled commands started when their device came back

- **Showed.** A batch was cancelled while its device was down. Up to 256 of its commands were then sent to the device, and until then it had no outcomes.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** The session was inside `book`, and afterwards started commands before it read its messages.
- **Fix.** A process of its own books, so the session hears of a cancellation while it waits. It also takes the waiting messages before each round of commands.
- **Test.** `test_a_batch_that_is_cancelled_while_the_device_is_down_never_starts`, `test_a_cancelled_batch_ends_while_the_device_is_down`,
  `test_a_booking_outlives_a_batch_that_is_cancelled_while_its_device_is_down`.
- **Cost and limits.** A short-lived process for each window. A booking cannot be withdrawn, so its window still comes, and is given back after `idle`.
