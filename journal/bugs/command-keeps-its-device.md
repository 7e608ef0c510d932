# A command that never ended left its device up and useless

- **Showed.** After `command.check(inf)`, every later command got `window_ended`, with no fault.
- **Cause.** Encoding the refusal failed inside an `except`, so the call was never answered. Nothing reported a device that an abandoned
  command still kept.
- **Fix.** Every call gets a last line. A device is down from 5 s after its command was abandoned until that returns, so later windows are
  revoked and refunded.
- **Test.** `test_a_late_shot_and_an_endless_estimate_fail_nothing_else`, `test_a_device_is_down_while_a_command_outstays_its_window`.
- **Cost and limits.** A window that falls within those 5 s still loses its time without a fault.
  `TestAWindowThatAnOutstayingCommandTakesIsAFault` shows that, and is marked as a known bug.
