# An analog stream could not be joined, or came back empty

**How it showed.** 3,000 streamed shots of 4,096 phases overflowed the session's mailbox, and failed with `no rule to join "samples"`. So did any analog stream that a window's end cut.
In a batch of such commands, 2 of 62 lost all their shots, and came back `ok` with none.

**Found by.** A tester, on the running system. The author of the fix found the cut and the empty outcomes.

**Cause.** A streamed analog outcome has `"samples": []`. The session took that for a sum which lacked some shots' share. And it took an outcome without shots for that of a device which reports none.

**Fix.** Empty `samples` beside streamed shots need no joining, so the missing shots are taken in a further piece. An outcome with `phases`, empty `samples` and no shots counts as `mailbox_full`, which is tried three times.
If shots are missing and something else cannot be joined, the error says how many came.

**Tests.** `test_an_analog_stream_goes_on_in_the_next_window`, `test_an_analog_outcome_without_its_shots_fails`, `test_missing_shots_are_named_if_the_rest_cannot_be_joined`.

**Cost and limit.** Lost shots take device time twice. A device that streams, and whose `samples` are empty in only some pieces, is refused by name. [Other losses](a-session-is-not-told-of-lost-shots.md) needed a rule of the cell.
