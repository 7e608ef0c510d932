# The check of an archive passed a damaged tail

- **Found by.** An independent tester (a model).
- **Showed.** `reprise replay --archive` succeeded on an archive whose restore then failed.
- **Cause.** The check read segments, and not the tail of a [stalled lane](../stalled-lanes.md).
- **Fix.** It reads each tail that a restore would take.
- **Test.** `TestTheCheckOfAnArchiveReadsItsTails`.
- **Limit.** Nothing names a tail, so one that is deleted is not missed. The restore then says what it gives up.
