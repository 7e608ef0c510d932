# A comparison ended at a mean

**How it showed.** The page gave the mean of a run's last bucket as its end, so a run that ended in NaN looked converged. It left out all names past 24 in silence.

**Found by.** An independent tester (a model).

**Cause.** It read its own curves, and ignored what the timeline says beside them.

**Fix.** It gives the last value and the count of those that are not finite, and says which runs have more names.

**Test.** `TestAComparisonGivesTrueEndsAndSaysWhatItLeavesOut`.
