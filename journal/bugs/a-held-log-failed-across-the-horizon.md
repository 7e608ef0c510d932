# A held job's log failed across the horizon

- **Found by** an independent tester (a model).
- **How it showed.** `logs` said "expired" for a held job that had ended before the horizon, and rejected a message just after it.
- **Cause.** Times are read for a run of epochs at once, and the extracts have only those that a kept job needs.
- **Fix.** If a run has expired, only the wanted epoch is read.
- **Test.** `TestAHeldJobsLogIsReadOnBothSidesOfTheHorizon`
