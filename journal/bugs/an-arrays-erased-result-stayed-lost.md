# An array's erased result stayed lost

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The last release [erased](an-amendment-erased-a-large-result.md) an array's result at a `hold`, and the horizon then passed it. After the upgrade, its status gave `data_loss`.
- **Cause.** Behind the horizon, a result was derived only from the job's own log, and an array has none.
- **Fix.** It is gathered again from the members' results, and for a retry, from those in its submission.
- **Test.** `TestAnArraysErasedResultIsGatheredAgainBehindTheHorizon`, which has no retry.
