# What the horizon kept was not written again

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** One extract, or the first segment that the horizon keeps, was lost within `keep_local`. No node wrote it again, so kept jobs lost their history, or restores failed.
- **Cause.** The logs let go at once of what lies before the horizon, so the archive had the only copy.
- **Fix.** Each has a twin. A read takes either, and a patrol mends one from the other, as it does for a record and its catalog.
- **Test.** `TestWhatARecordKeepsIsMendedFromItsTwin`
- **Cost.** Extracts, and one segment of each lane, are stored twice.
