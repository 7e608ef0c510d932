# A script's continuation hid what it borrowed

**How it showed.** One that used none of 83 outcomes had `unused_outcomes: 0`. For one that borrowed 43, `commands` listed only the other 40, also from its evidence.

**Cause.** Both came from the cell's loan. A script's host lends by messages instead, which the cell takes for any others.

**Fix.** The host counts the successful outcomes that it did not lend, and [tells the status](../kept-files.md#telling-the-status). It also sends each borrowed request, and the list of commands is built from those messages once the job has given their replies. A continuation of an earlier release lists its borrowed outcomes without their requests, and has no count.

**Test.** `test_a_continuation_lists_what_it_borrowed_and_counts_what_it_left`.
