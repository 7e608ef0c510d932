# The simulator's client made two jobs of one request

**How it showed.** "request-2 became both job 3 and job 13", after clocks that were an hour ahead and a power cut.

**Found by.** The simulator, seeds 830239 and 830860.

**Cause.** The cluster took the hour for a stop, and the grid let go the request ids of ended jobs, as it does after ten minutes. A gateway covers that with the catalog and `new_since`:
see [retries of any age](../late-retries.md). The simulator's client did neither, and sent its old bytes straight to the lane. The system was right.

**Fix.** The client calls `gateway.EarlierRequest`, as the gateway now does, with a catalog that it derives from the committed entries. It submits again what the grid has dropped as too old. No check is loosened.

**Test.** `TestASubmissionRepeatedAfterALongStopMakesNoSecondJob`, which also delivers a first try's own bytes after the stop. It fails if `new_since` is left out.

**Cost.** None to the system.
