# A checkpoint after a long top level

**How it showed.** A program whose top level ran for nearly a step's fuel, and built a large table, made every worker panic at the next
checkpoint, and again after each restart. The job could not be cancelled, since the marker lay before the cancel.

**Found by.** A review of the second release's code.

**Cause.** Freezing the globals is charged after the last check of fuel, and `main` begins in the same step. The saved step's fuel was bounded
below that, and a bound that failed while saving was a panic.

**Fix.** The bound is wide enough, which changes no rule or format, so a folder that was stuck goes on. Saving never panics now, and never
repairs a field: `Saver.Loadable` says whether the state kept its bounds. The job still fails with `limit`, as replay of the old rules demands.

The other panics in `grid`, `cell` and `vm` were read. Those that a program can reach are caught in `Run` and end only its thread; the rest
guard a caller's order of calls, or encode text that was checked on its way in.

**Tests.** `TestACheckpointHoldsAStepThatFreezingTookPastItsFuel`, `TestSavingAStateOutOfBoundsSaysSoAndChangesNothing`.
