# An early `window_ended` let later commands overtake

**How it showed.** Commands of 1.5 s, 3 s and 0.1 s were queued in a window of 4 s. The second got `window_ended` [at once](shots-that-fit.md), and the third then ran.
A session's device so ran them out of order. A program that sent again what the window's end had cut off lost the second and ran the third twice. One that
tested an outcome's `value` for `None` failed, since it held the device's words. A continuation was lent the error. The last release did all of this right.

**Found by.** A tester of the fix for the shots that fit, on the running system.

**Cause.** `window_ended` had always been a window's last word, and now the window went on.

**Fix.** After such an outcome, the runner gives the same to every later command of that window, and the value is `None`. A continuation counts these among a process's last failures, and runs them.
A Python booking releases the window and books its rest in one step. There the device refuses the long command for its length, and the others run in order.

**Rejected.** Failing only the commands that were already queued leaves the same fault in a program that waits for each. An option of `run` for bookings would fail on a cluster that is yet to switch to semantics 3.

**Tests.** `test_a_program_hears_at_once_that_its_command_would_meet_the_windows_end`, `test_no_command_of_a_session_overtakes_one_that_waits_for_the_next_window`,
`test_a_continuation_runs_the_commands_for_which_a_window_ended_early`, `test_a_booking_refuses_only_the_command_that_is_longer_than_its_rest`.

**Cost.** A program has to release the window and book again to use its rest. A booking loses a tenth of a second, and its window gets a new id. If the rest has since been closed for maintenance,
or the quota lowered, the booking ends there, and the rest is refunded.
