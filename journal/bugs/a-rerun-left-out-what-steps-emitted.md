# A rerun left out what steps had emitted

**How it showed.** A script's rerun repeated what its saved steps had printed, lacked what they had emitted, and counted nothing as omitted.

**Found by.** An independent tester (a model).

**Cause.** Skipping a step passed over its entries for values.

**Fix.** It takes each value from its entry. An entry holds only the first 2,048 characters, so a longer value is counted as left out, and the text says so too.

**Test.** `test_a_rerun_has_the_values_of_saved_steps_and_counts_the_long_ones`
