# A stall let a booking end late

**How it showed.** `test_a_booking_that_has_moved_takes_no_more_than_its_rest` failed once under load. With the workers paused, a booking that took its rest after a long command
ended later than it had been booked to, by about the length of the pause.

**Found by.** A tester, on the running system. The author of the fix found that maintenance over the start of the rest did the same.

**Cause.** The session asks for a length, and the grid chooses the start. It allowed 50 ms for the request to arrive, and checked only that the new window began before the old end.

**Fix.** A window that ends too late is exchanged for a shorter one before it gets a command, with twice the allowance each time. The release and the request go together, so the booking keeps its place.

**Rejected.** A stated start is refused as `late` after the same stall. The old window has been released by then, and the queue behind it would take the time.

**Tests.** `test_a_stall_does_not_let_the_rest_of_a_booking_end_later`, `test_maintenance_does_not_let_the_rest_of_a_booking_end_later`.

**Cost.** After a stall, the log shows a further window that is granted and released at once, and the booking ends earlier by 0.14 s, or by up to twice a lag that lasts.

**A test that this made wrong.** `test_a_booking_that_moves_after_the_switch_does_not_grow` looked at every grant, and failed on that further window when the workers were paused for 0.8 s.
The window gets no command, and is paid for only until the next one starts, so a second reading found no promise broken. The test now passes over a window only if it was released, had no command, and has a successor.
It still fails without its fix, with a pause or without. It also waits for the log now: a reply can come first, and it could then pass with no grant to look at.
