# A booking that had moved grew when it took its rest

**How it showed.** A booking of 6 s was brought forward. After a command that was longer than its rest, it ran and was charged for up to 1.6 s more. If its quota had no room for that, the booking was lost, with the commands that waited.

**Found by.** A tester of the fix for [an early end of a window](an-early-end-let-commands-overtake.md), on the running system.

**Cause.** The session took the time of its first outcome for the start of a moved window. Its idea of the end was so late by that command's length, and it booked up to there.

**Fix.** It reads the window's times with `refresh`, at each outcome and before it takes the rest.

**Test.** `test_a_booking_that_has_moved_takes_no_more_than_its_rest`.

**Cost.** None.

**Open.** A booking that was made under semantics 1 can move once the cluster is switched, and then still grows by up to its first command's length. A tester of this fix showed it on the running system.
Its job keeps a language without `refresh`, and is told nothing of the move. To give up the rest would fail the commands that wait, and after a fault would lose what both releases take back.
`test_a_booking_that_moves_after_the_switch_does_not_grow` is expected to fail.
