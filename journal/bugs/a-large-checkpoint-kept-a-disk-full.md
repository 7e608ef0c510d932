# A large checkpoint kept a disk full

**How it showed.** The archive was away while a job was sent 768 MiB, and kept the last 230. The disks filled before the next checkpoint. When the archive returned, that checkpoint used up the reserve without fitting in it, and the lane never took an input again.

**Found by.** Reading, and then an independent tester (a model) on real nodes.

**Cause.** A log is compacted only behind a lasting checkpoint. The reserve has 192 MiB for one, whatever the jobs hold.

**Fix.** A node with an archive counts the bytes that it has logged since each lane's lasting checkpoint. Less 128 MiB, that is what the next may need beyond the reserve.

- With less than twice that free, it asks for a lasting checkpoint, whatever the archive does.
- With less than that, up to 4 GiB, it takes no inputs from users. Checkpoints, results and crossings still have the room. Our first version paused crossings too, but a cell that waits for one might never reach the checkpoint.

Each stored checkpoint lets the inputs go on, so the disk still fills down to its reserve. But by then nearly all of its log lies behind a checkpoint.

| Option | Why not |
|---|---|
| Size the reserve by the last checkpoint | Here there had been none. And a large state that does not change would keep room that it never needs. |
| Size it by what the workers hold | They weigh cells only while memory is short, and followers do not hear of it. |
| Only ask sooner | An upload is spread over up to 22 s, and this disk filled in 20. |

**Test.** `TestAFullLogHasRoomForACheckpointOfAllThatItHolds` and `TestALaneThatKeepsRoomForACheckpointTakesWhatItsCellsSend`. On the tester's cluster, the lane took inputs 8 s after the archive's return.

**Cost.** On a disk that is nearly full, inputs pause until a checkpoint is stored, which took 15 s there. If none can be, as in a long [outage of a lane](../long-outages.md), up to half of a small disk, or 4 GiB of a large one, stays unused. The count begins anew when a node restarts.
