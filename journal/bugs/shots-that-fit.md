# The shots that were said to fit did not

- **Showed.** A refusal named 3,000 shots for a window of 3 s, and those then used up the window and failed. A command that was longer than the rest of its booking was tried too. It used that up, and the commands behind it failed.
- **Found by.** It was a known fault of the second release, and a tester showed this form of it on the running system.
- **Cause.** The advice left no time for the command to start, and a command was measured against the whole window.
- **Fix.** The advice leaves a tenth of the window spare. Under semantics 3, a command is measured against what is left, if that is a second or more, and fails at once with the error that it would have had at the end:
  a `device_error` if it began in the window's first tenth, and otherwise `window_ended`, [as do all later commands in that window](an-early-end-let-commands-overtake.md). A Python booking raises `DeviceError` for that command alone.
- **Rejected.** A `device_error` in both cases would break programs that run commands until they get `window_ended`.
- **Tests.** `TestACommandLongerThanItsWindowSpendsNoTime`, `test_a_command_longer_than_the_rest_of_its_booking_spends_nothing`, `test_a_program_hears_at_once_that_its_command_would_meet_the_windows_end`.
- **Cost and limits.** The log has the device's own word, a `device_error` that begins with `window_ended`. A command whose length the device cannot tell beforehand is still tried.
