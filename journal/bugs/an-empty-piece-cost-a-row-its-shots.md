# An empty piece cost a row its shots

**How it showed.** A device kept one attempt in 200. A packed row that ran in pieces was `ok` with none of its 20 shots, and a streamed command failed.

**Found by.** An independent tester (a model).

**Cause.** A piece without shots was taken for a device that gives no single ones.

**Fix.** A piece with neither shots nor counts is empty, and joins with any other.

**Test.** `test_a_piece_in_which_no_shot_was_kept_spoils_no_other`.
