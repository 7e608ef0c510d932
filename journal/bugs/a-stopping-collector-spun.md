# A collector spun when its cluster stopped

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** If all nodes were stopped while history was being collected, lane 0's leader used a whole core and never exited.
- **Cause.** Its wait for the archive never looked at its context, and a folder's reads succeed with one that has ended.
- **Fix.** The wait, and the loop around it, end with their context.
- **Test.** `TestACollectorThatWaitsForTheArchiveStopsWithItsNode`
