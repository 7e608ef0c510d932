# A restart threw shots away for nothing

**How it showed.** A cut command began again, and then failed with 50 of the 400 shots that it had had. One of 80 turns failed after three.

**Found by.** An independent tester (a model).

**Cause.** Two fixes for cut pieces. A command began again even if its outcomes could never be joined, or its booking had no time left, and each shrinking of its pieces used up an attempt.

**Fix.** It begins again only for outcomes that add up, and only where it can have more turns. Shrinking is progress.

**Test.** `test_a_command_does_not_begin_again_for_an_outcome_that_cannot_be_joined` and `test_a_command_of_very_many_turns_finds_the_piece_that_fits`.
