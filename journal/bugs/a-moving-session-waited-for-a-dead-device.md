# A session that may move waited for a dead device

- **Showed.** If the device failed between two turns of one long command, the session waited for its return.
- **Found by.** A second reader (a model).
- **Cause.** It queues for the device that has its first shots, and the queue does not say that one is down.
- **Fix.** While it waits, it books a millisecond there and gives it back at once. The calendar leaves that unanswered only while the device is down. It looks after 2 s, and then after a quarter of the wait, up to 5 minutes.
- **Test.** `test_a_session_that_may_move_leaves_a_device_that_fails_between_two_turns`, and the next for a busy device.
- **Cost and limits.** Each look logs two bookings, one of them refused.
