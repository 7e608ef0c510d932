# An array with seed 0 gave seeds that nobody could repeat

**How it showed.** The manual says that an array's seed rises by one for each item. With `--seed 0`, item 1 got 2⁵³ + 1, so a job with `--seed 1` drew other numbers.

**Found by** an independent tester (a model).

**Cause.** The API takes 0 for "the job's number", so clients send 2⁵³ for the seed 0. The grid counted on from that.

**Fix.** From semantics 7, the grid counts from 0 in that case. An array that spans the switch has some members of each kind, and each job's status has its own seed.

**Test.** `TestAMembersSeedIsTheOneThatRepeatsIt`, which also keeps the earlier rule.
