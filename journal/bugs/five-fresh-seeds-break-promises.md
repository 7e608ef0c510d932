# Five fresh seeds break promises

**Fixed.** They had four causes: [an election by old voters](a-replica-was-elected-by-voters-that-were-gone.md), [a partial restore](a-partial-restore-called-the-archive-empty.md), and the simulator's checks of [jobs' numbers](the-simulator-numbered-jobs-by-old-lanes.md) and of [newcomers](the-simulator-blamed-a-newcomer-for-full-workers.md).

At 03c025ff, 11,350 seeds from 940000000 on ran, and these failed. Repeat one with `reprise sim --first-seed N --seeds 1 --verbose`.

| Seed | Promise | What showed |
|---|---|---|
| 940008244 | **Saved** | A node committed another entry 766 of lane 0 than its peers. A second node then stopped, as the lane had gone on without its committed entries. |
| 940010394 | **Saved** | The same, at entry 446 |
| 940003729 | Replay | A job's number was skipped, though by the journal its lane had no turn to give up. |
| 940002984 | Progress | A lineage could not be restored, as its archive held no verified epoch. |
| 940010749 | Progress | One lane stopped verifying epochs while a new replica filled. |
