# A restore was silent about the files of a dead lane

**How it showed.** A script was scheduled, and the lane that held its files lost all its replicas. After a restore the schedule was there, `reprise source` gave `not_found`, and nothing had said so.

**Found by.** An independent tester (a model).

**Cause.** Only receipts name files. A lane that is [remade](../stalled-lanes.md) has none for its last seconds.

**Fix.** The restore runs the grid through those seconds, and names each script that was live then and whose files that lane held, with the time after which they are gone.

**Rejected.** To ask for `--partial`. Nothing that is left shows whether a file was acknowledged, so every restore beside a running script would be refused.

**Test.** `TestARestoreNamesTheScriptsWhoseFilesWereOnlyOnALaneThatItRemakes`.

**Left.** The files are lost all the same, as all their copies were. The list may name jobs that lost nothing.
