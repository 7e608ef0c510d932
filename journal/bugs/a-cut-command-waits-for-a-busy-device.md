# A cut command waits for a busy device

**How it showed.** A session with `move=True` waited out an hour's maintenance beside an idle device, as a turn's end had cut its command.

**Found by.** An independent tester (a model).

**Cause.** A result never mixes devices, so to move throws the command's shots away. The session does that only for a device that is down.

**Fix.** None. It needs a rule that weighs the wait against the device time that is already paid for.

**Test.** The marked `test_a_session_that_may_move_leaves_a_device_that_is_booked_for_long`.
