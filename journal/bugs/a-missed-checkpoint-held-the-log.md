# A missed checkpoint held the log, so a full node stayed full

A full disk should have room again, without an operator, once the archive is mended.

**How it showed.** Two of four journal nodes had 400 MiB, and checkpoints came each second. While the archive was down, two parts of 3 MiB took inputs until one node had under 64 MiB, and then went idle.
150 s after the archive was mended, that node had 70 or 151 MiB free, and "has yet to fetch 4 packs". Its lanes went on with their majority. Nothing was lost, and replay matched.

**Found by.** A tester of the fix for [a full lane that took no checkpoint](full-lane-took-no-checkpoint.md), on the running system.

**Cause.** A log is compacted only behind a lasting checkpoint of every shard. A checkpoint is lasting if it adds no more than the inputs and computing since the one before are worth.
`worth.pass` starts that count again at each checkpoint, even if that one never reaches the lane. A copy skips checkpoints while an upload is slow or refused.
If it skips the one after a shard's last inputs, each later one adds the changed state and has earned almost nothing, so it is a passing one.

A build that logged each upload showed it. Shard 10's last lasting checkpoint was at epoch 1831. Its next upload, at 2124, added 3.2 MB and was worth 0.27 MB, and all were passing up to 16901, where the logging ended.
All three replicas had compacted the lane to the same entry, and no further. The lanes share the log's files, so that held most of the small disk.
The missing packs are only a sign: they are those of passing checkpoints, which a full node does not fetch and compaction does not need.

The ration of 9e00f2c4 did not cause it. `worth.go` is as in ed40cd2. With the ration off, another shard's checkpoints turned passing in the same way, and both small nodes stayed full.

**Fix.** A checkpoint is worth as much as any earlier one that has yet to reach the lane. A restarted copy has lost that count, so a full node also [asks for lasting checkpoints](../full-disks.md).

**Test.** `TestInputsStillCountAfterTheirCheckpointWasMissed`
