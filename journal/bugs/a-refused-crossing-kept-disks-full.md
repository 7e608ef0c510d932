# A refused crossing kept disks full

**How it showed.** A client filled small disks beside a job that sent tiny messages to another lane. The archive was sound and no node was down, but no input was taken again until that job was cancelled. Release 00ee13eb did the same.

**Found by.** An independent tester (a model), on real nodes.

**Cause.** A circle. A full lane refused crossings. The chain of hashes waits for every crossing, the grid's checkpoint for the chain, and the log's compaction for that checkpoint.

The tester also met the circle with half of each disk free, after a lane's outage. There the crossings were refused for the [room that is kept for a checkpoint](a-large-checkpoint-kept-a-disk-full.md). That was never released, and they now pass it.

**Fix.** What the checkpoint waits for may use the room that is kept for it. While the archive has caught up and a lasting checkpoint's epoch is unchained, a full lane takes crossings, down to half of its reserve:

- those of the epoch that the chain needs next;
- 8 MiB of others for each advance of the chain, since they may be queued before those.

So the outage of another lane, which stops the chain, costs each leader only 8 MiB.

| Option | Why not |
|---|---|
| Take all crossings once the archive has caught up | A steady sender would use up the reserve during an outage, before any checkpoint could be stored. |
| Take only those sent before the marker | Queues are not in the order of epochs, and each new plea moves the marker. |
| Store the grid's checkpoint before its epoch is chained | A host that started from it would lack decisions that some lane still needs. |

**Test.** `TestAFullLaneTakesTheCrossingsThatItsCheckpointWaitsFor` and `TestAChainThatStandsStillLetsInOnlyTheCrossingsThatItNeeds`.

**Cost.** Crossings may take 128 MiB of the reserve, which leaves 64 for the checkpoint. If jobs send more than that before one is stored, the disk still needs room.

A shard may skip the checkpoints of a stall, and a full node asks for the next ever more rarely, so a longer outage is followed by a longer pause. In one run each on real nodes, inputs were taken within 5 s of a lane's return when the disks had been at their reserve for 14 s, and within 45 s when for 40.
