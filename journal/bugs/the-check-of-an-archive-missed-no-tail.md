# The check of an archive missed no tail

- **Found by.** An independent tester (a model).
- **Showed.** `reprise replay --archive` passed an archive from which a [stalled lane's](../stalled-lanes.md) tail had been deleted. A restore then gave up the whole stall.
- **Cause.** Nothing names a tail.
- **Fix.** If lane 0's hashes have stopped, the check fails for each lane that has no tail, and whose segments end before the last hashed epoch.
- **Rejected.** A note that names each tail would be exact, but would not cover archives that exist, and the horizon would have to keep it true.
- **Test.** `TestTheCheckOfAnArchiveReadsItsTails`
- **Limit.** It also fails if the tail was never archived, though a restore can remake an idle lane. `--through EPOCH` still replays such an archive. It passes if an earlier tail of the same segment is left.
