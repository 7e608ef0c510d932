# Stated times stayed in an old period

**How it showed.** After a quota's period was shortened, windows of later periods stayed charged to the present one, and their own periods had the whole allowance besides. With periods that are not whole hours, a window was charged up to an hour early.

**Found by.** A reading of the code (by a model).

**Cause.** A charge remembered only its period, or if that was still to come, the hour of its start.

**Fix.** From semantics 5, a change of period refunds each stated time that is still to come, and charges it anew.

**Test.** `TestStatedTimeFollowsAChangedPeriod`, `TestStatedTimeFindsAPeriodThatIsNotWholeHours`.

**Cost.** Such a change looks at every window in the calendar once.
