# A rerun's larger batch came out of order

**How it showed.** A job ran six circuits in two windows. Its rerun with one window for all got the last three outcomes first, and a continuation kept that order.

**Found by.** An independent tester (a model).

**Cause.** Commands in their recorded places waited for the tape. Those behind them were answered at once.

**Fix.** The earlier commands of that process and device first get the rest of their results. If one of the same window has no outcome, the rerun stops there.

**Test.** `TestALargerBatchGetsItsOutcomesInOrder`.

**Cost and limit.** By reading, answers to calls that are open together can still change places.
