# A test took one read of a log to be as late as an earlier one

**Found by.** `test_a_booking_that_moves_after_an_upgrade_does_not_grow`, once, in a full CI. It had seen the telemetry of a second booking, and then found only one granted window.

**Cause.** The job's log, read afterwards, has both records in one epoch, and the window had not grown. So the second read lagged behind the first. The manual allows any read to lag.
Why this one did is not proven: it may have gone to another node, or have waited for the grid's records, which telemetry does not need.

**Fix.** The test waits for the second window in the very read that it then judges. Its assertion is unchanged.
