# A stalled lane stopped every lane's backup

**How it showed.** An empty data lane had no majority for a minute, and then the site was lost. The restore lacked 592 of a healthy lane's 742 acknowledged messages.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Segments waited for hashes that need every lane, and a restore ended with the last of those.

**Fix.** From semantics 6, [lanes are archived without waiting, and a restore fits them together](../stalled-lanes.md).

**Test.** `TestAStalledLaneCostsTheOthersNoInput`.
