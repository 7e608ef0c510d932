# A stall left a session's command in tiny pieces

**How it showed.** `test_a_session_splits_a_command_over_its_windows` timed out at a load of 250. Its 2,000 shots, which need three windows, were not done after 48.

**Found by.** That test, in a full run of CI. The job's log showed the cause.

**Cause.** The simulated device was starved while it ran a piece of 112 shots, took it for one of 3.8 s, and said that 26 fit. The session took pieces of 3 from then on, since pieces never grew.

**Fix.** After a second or later refusal for lack of time, each piece that comes back within an eighth of a window doubles the next, up to half of the piece that was refused. A device that was right halves that bound with each refusal.

**Test.** `test_pieces_grow_back_after_an_estimate_that_was_too_low`.

**Cost.** On a device that really has slowed, a piece may take a quarter of a window where it took an eighth, so more is lost at the window's end.

**Limits.** The first estimate stands, since nothing speaks against it.
