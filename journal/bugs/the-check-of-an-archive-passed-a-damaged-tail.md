# The check of an archive passed a damaged tail

- **Found by.** An independent tester (a model).
- **Showed.** `reprise replay --archive` succeeded on an archive whose restore then failed.
- **Cause.** The check read segments, and not the tail of a [stalled lane](../stalled-lanes.md).
- **Fix.** It reads each tail that a restore would take.
- **Test.** `TestTheCheckOfAnArchiveReadsItsTails`.
- **Then.** A tail that was deleted [still passed](the-check-of-an-archive-missed-no-tail.md).
