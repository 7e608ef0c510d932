# A restored retention expired the jobs that were wanted

**How it showed.** An old archive is restored with its `horizon keep`, which expires at once all that is older by now.

**Found by.** An independent tester (a model), by reading.

**Cause.** The retention is part of the restored state.

**Fix.** It waits for one step after the restore: a sixteenth of its period, or a day. Ending it instead would make a cluster keep everything after a disaster, unasked.

**Test.** `TestARestoredRetentionLeavesTimeToEndIt`.
