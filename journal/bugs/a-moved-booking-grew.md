# A booking that had moved grew when it took its rest

**How it showed.** A booking of 6 s was brought forward. After a command that was longer than its rest, it ran and was charged for up to 1.6 s more. If its quota had no room for that, the booking was lost, with the commands that waited.

**Found by.** A tester of the fix for [an early end of a window](an-early-end-let-commands-overtake.md), on the running system.

**Cause.** The session took the time of its first outcome for the start of a moved window. Its idea of the end was so late by that command's length, and it booked up to there.

**Fix.** It reads the window's times with `refresh`, at each outcome and before it takes the rest.

**Test.** `test_a_booking_that_has_moved_takes_no_more_than_its_rest`.

**Cost.** None.

**A second case.** A booking that was made under semantics 1 can move once the cluster is switched, and still grew. A tester of this fix showed it on the running system. Its job keeps a language without `refresh`.
From semantics 3 (`ShowsMovedWindows`), such a job gets the window's times with each outcome of a command, in a further field `window`, if that window may have moved. The session reads them there.
To give them only with failures was tried, and missed a fault that comes between commands. To give up the rest would have failed the commands that wait.
`test_a_booking_that_moves_after_an_upgrade_does_not_grow` shows it.

**A third case.** Semantics 2 tells such a job nothing, so under it the booking still grew after a fault. No cluster [serves under those rules](../one-protocol.md) any longer.
`test_a_booking_that_has_moved_does_not_grow_after_a_fault` shows it.
