# A continued script was late for its own booking

**How it showed.** A script booked a stated time and failed. Its continuation borrowed the window, and failed with `late` at its first new command.

**Found by.** An independent tester (a model).

**Cause.** A script borrows through its host, and not through the cell's loan, so the rule that a passed time means now did not reach it.

**Fix.** The script's job drops the stated time of a session that has borrowed, if that time has come when it first needs the device.

**Test.** `test_a_borrowed_window_whose_time_has_passed_starts_now`, for one device and for a joint booking.
