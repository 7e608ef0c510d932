# Left-out shots were replaced at a turn's end

**How it showed.** A streaming device kept one attempt in four. Over several turns, 4,000 attempts gave 3,300 shots.

**Found by.** An independent tester (a model).

**Cause.** Only a piece's outcome showed what was left out. After a cut, all that had not come was asked for again.

**Fix.** Once a device is seen to leave out shots, by their numbers or by an outcome, a piece counts whole or not at all. If that shows only after one cut, the command begins again; after more, it fails and keeps its shots.

**Test.** `test_shots_that_a_device_leaves_out_are_not_replaced_in_the_next_turn`.

**Cost.** Such a device's cut pieces are taken again.
