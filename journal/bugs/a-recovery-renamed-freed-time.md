# A recovery renamed freed time

**How it showed.** A device failed twice and came back, and then a recovery ended a job that had a window there. A stranger took that
time. `whatif` of the first failure called it a breach: the stranger was an heir of the recovery with that failure, and of the second failure without it.
Its windows were the same. That was 4 of 950 random calendars with losses in them.

**Found by.** A review of the code, with random calendars.

**Cause.** Freed time bears the name of a fault, which must not depend on any other fault. A loss put its name on the windows that were
still usable, and the first failure had decided which those were.

**Fix.** In semantics 3, a loss names only windows that no fault has named, as other terminations do.

**Test.** `TestALossNamesTheSameHeirsWithoutAnEarlierFault`.

**Cost.** It changes a rule of semantics 3, whose fixtures were recorded again.
