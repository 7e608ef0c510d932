# A full node asks for the checkpoint that frees it

## Problem

After an outage of the archive, full disks could stay full until an operator came. A log is compacted only behind a lasting checkpoint, and there were three ways to have none:
a full cluster is idle, and so takes one only every 120 periods; the one that counted [was skipped](bugs/a-missed-checkpoint-held-the-log.md); or it was [larger than the ration](bugs/full-lane-took-no-checkpoint.md).

## Rule

What matters is whether the archive has caught up. Until it has, a checkpoint frees nothing, so it gets only a ration of the reserve. Once it has, a checkpoint frees the whole log.
It may then use the reserve down to its last quarter, and a full node asks for one at once.

The node asks again after 2 s, and doubles the gap up to an hour. That covers a skipped checkpoint. If another program fills the disk, it costs eleven more lasting checkpoints, and then one an hour.

That checkpoint must fit. Jobs may have kept all that they were sent, so a node [keeps as much free](bugs/a-large-checkpoint-kept-a-disk-full.md) as it has logged since its last lasting checkpoint, and asks for the next while there is room.

Nor may it wait for something that is refused. Until its epoch is chained, a full lane [takes the crossings](bugs/a-refused-crossing-kept-disks-full.md) that the chain needs, down to half of the reserve.

## Options

| Option | Verdict |
|---|---|
| The first checkpoint after a compaction has no ration | Not built. During the outage it could use up the reserve, and leave none for the one that counts. |
| Reserve each checkpoint's size in advance | Not built. Its size is known only to the worker, after it has cut the state. |
| Only ask for checkpoints | The disks were still full after a minute. |
| Only lift the ration | 48.7 s, as one periodic checkpoint was still due. After a longer outage there is none. |
| **Both** | Every disk had room 9.9 s after the archive came back. |

Each figure is one run of `TestFullDisksRecoverUnaidedOnceTheArchiveIsBack`: three disks of 448 MiB, and a job that changes 38 MiB of state.

## Limit

A checkpoint does not fit if jobs have made over 64 MiB more state than they were sent since the last lasting one, and the disk is full. The node first compacts behind the last one that it has, which is nearly always enough. Otherwise it needs room.

## Second reading

Two of the three marked tests became plain unchanged. The third now demands a refusal until the archive has caught up, and sets that state by hand. This is as strict, but only the test on small disks showed what sets it, and that skips without the right to mount.
So `TestNothingIsLetGoWhileTheArchiveIsDown` now checks the archiver's side. The test on small disks had room after 13 s in one more run.

An archive that is slow but never fails counts as caught up, so checkpoints may use the reserve before they free anything. By reading, the first lasting one still frees the log once the archive reaches it.

## The last bytes

- Under 256 MiB, while the archive is behind, checkpoints may take only 32 MiB of the rest.
