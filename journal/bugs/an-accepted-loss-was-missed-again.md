# A loss that a restore had accepted was missed again

- **Found by** an independent tester (a model).
- **How it showed.** After a partial restore without some files or extracts, the cluster stayed unhealthy, and every later restore needed `--partial`.
- **Cause.** The origin recorded only the segments that were given up.
- **Fix.** It also names the lost claims and extracts, and the inventory passes over those.
- **Test.** `TestALossThatARestoreHasAcceptedIsNotMissedAgain`
