# The check of an archive missed no tail

- **Found by.** An independent tester (a model).
- **Showed.** `reprise replay --archive` passed an archive from which a [stalled lane's](../stalled-lanes.md) tail had been deleted. A restore then gave up the whole stall.
- **Cause.** Nothing names a tail.
- **Fix.** If lane 0's hashes have stopped, the check fails for each lane that has no tail, and whose segments end before the last hashed epoch.
- **Rejected.** A note that names each tail would be exact, but would not cover archives that exist, and the horizon would have to keep it true.
- **A second bug.** That also refused an archive which restores whole, as when all replicas of an idle lane were down. The same tester found it. The check now fits the lanes as a restore does, and misses no tail whose epochs are made again.
  If a restore would need `--partial` for another cause, it says so and goes on, since a sound archive may have a lane that is behind.
- **Tests.** `TestTheCheckOfAnArchiveReadsItsTails` and `TestTheCheckOfAnArchiveMissesOnlyATailThatCannotBeMadeAgain`
- **Cost.** Beside a stall, the check needs room in the temporary folder for all lanes from their checkpoints.
- **Limit.** If an earlier tail of the same segment is left, a deleted one looks like one that is yet to come. The check then only says that a restore needs `--partial`.
