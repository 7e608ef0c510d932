# Cancelled commands started when their device came back

- **Showed.** A batch was cancelled while its device was down. Up to 256 of its commands were then sent to the device.
- **Cause.** The session was inside `book`, and afterwards started commands before it read its messages.
- **Fix.** It takes the waiting messages before each round of commands.
- **Test.** `test_a_batch_that_is_cancelled_while_the_device_is_down_never_starts`.
- **Open.** The batch's outcomes still come only when the session has a window. `Session.cancel` works at once.
  `test_a_cancelled_batch_ends_while_the_device_is_down` is expected to fail.
