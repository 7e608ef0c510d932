# A checkpoint must match the digest on which two copies agreed

Copies compared a digest of each checkpoint, and one of them supplied the bytes. [Nothing held the bytes against the digest](bugs/a-checkpoint-on-one-workers-word.md).

## The digest

The old digest could not serve. It left out the programs, the epochs of the outbox's crossings, and the entry at which a copy resumes.
A hash of the stored bytes would be simplest, but only the uploader lays the bytes out. The other copies hash each cell as it is saved, in any order, and keep nothing.
So the digest is built from sums, and `packs.Check` derives the same sums from stored bytes. `TestTheDigestCoversEveryBitOfACheckpoint` flips each bit in turn.

The digest is in no epoch's hash, and all live copies are of one release. So it does not depend on the semantics, and the code that compared whole outboxes and sent checkpoints through the log in pieces is gone.

## Who checks

| Option | Verdict |
|---|---|
| The uploader, just before it sends | It is the worker in doubt, and a bit can flip after its check. |
| The replicas, before the lane names a checkpoint | Each would read every checkpoint whole, though most are never loaded and only their changed chunks were sent. A loader would still have to check what it fetched. |
| Whoever uses a checkpoint | Chosen. Loaders already fall back from one that they cannot load. |

The leader takes a checkpoint only under a digest that the lane has journaled. The ledger holds a shard's last 64 digests for that, since an upload can outlast many later checkpoints.

## Costs and limits

- Reading one cell from a checkpoint reads the shard's whole checkpoint the first time. A node remembers its last 1,024 verdicts for each lane.
- A spoiled checkpoint is found only when it is used. Once the archiver finds one, the lane has other workers store them. With no archive, or before any log is old enough to go, the worker carries on, and a copy that starts must go back past all that it spoiled.
- Checkpoints from before semantics 4 have no digest, and load unchecked. The switch of an upgrade takes a lasting checkpoint, so only the first start and replays of older epochs load them.

## The rules in force

A leader takes a checkpoint only under a digest that its lane has journaled, and the digest stays with the checkpoint's name. A copy, a replay, a restore and a recovery hold the bytes against it, and start
from an earlier checkpoint if they differ. A replica does the same before it drops the log behind a checkpoint, and otherwise keeps the log and names the problem. As leader, it then has other workers store the checkpoints.

A checkpoint is **lasting** if it adds no more than the replay that it spares is worth: 256 KiB, the shard's input bytes, and 256 KiB for each second of a core. So are the grid's, those
that `reprise checkpoint` asks for, and one in every 73 minutes. Those are kept on every replica and archived, and replay starts from them. Any other only speeds a takeover, and stays on the followers until two
later ones are stored. Chunks have about 32 KiB, and packs up to 2 MiB.

Checkpoints come every `checkpoint_every`, or 120 times that while idle. They come as often as each second after 200,000 inputs and one more for each byte of state.
