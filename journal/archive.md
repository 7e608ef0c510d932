# The archive, and restoring from it

## Problem

Corvane writes over a terabyte of inputs a day. Nodes must let go of it, nothing may be lost on the way out, and the
archive alone must be enough for a new cluster.

## Receipts

"The object exists" does not say that anyone has verified it, and three replicas each reading back every segment would
triple the traffic. So the uploader reads the object back and then writes a small receipt, and the others check only
that receipt against their own index, until they [let go](#letting-go). Objects are named after their writer, so a slow second uploader cannot overwrite
the bytes that a first one has verified. The same comparison refuses an archive that belongs to another cluster.

Reading back a file that is not synced would only test the page cache, so the [store](archive-store.md) syncs it and its folders first.

All lanes keep entries for the same *time*. A budget in bytes for each lane was the first idea, but lanes share log
files, so a quiet lane under its budget would pin all of them.

## Compression

222 MB of stripped entries from `corvane.json` at a quarter scale, in 4 MiB frames; CPU time, two passes:

| Codec | Size | CPU |
|---|---|---|
| S2 | 0.559 | 0.76 and 0.70 ns/B |
| **Zstandard, fastest level** | 0.528 | 2.00 and 1.76 ns/B |

We began with S2. Its library has deprecated it, which rules it out for files kept for years. One replica pays the extra
CPU, away from any job's path.

## Dropping carried bytes

This is how segments are archived under semantics 1. Later ones [keep everything](one-job.md#the-archive).

A dropped decision or message leaves its header behind. Entry numbers and the index then stay valid, and a reader that
meets an empty body knows exactly what to derive and which checksum it must have. The serving node derives it, so the
answer is the same bytes whether or not that replica has compacted.

Decisions need only the grid, and the control lane is archived whole for that reason: it was 1.4 MB of that run's
121 MB. A message needs its sender, and the sender's senders, so it costs a replay of the whole grid between two
checkpoints. On that run, restored, the median job replayed in 237 ms against 11 ms from the log. The logs of the whole
grid took 40 s against 4 s, because each of 32 shards started replays of its own; now that readers of one lane share
them, it takes 6.0 s against 3.4 s.

## Where a restore ends

Lanes are archived independently, so their ends differ. The cut is the last epoch E that is whole in every lane and
whose hash is archived, unless [a lane had stalled](stalled-lanes.md). Three things were not obvious:

- Cutting after E is wrong. A data lane's epoch stays open until the next marker, so the new leader would add inputs to
  an epoch whose digests are already saved. Each log therefore ends with the seal or marker of E+1.
- The digests, hashes and checkpoints that vouch for E lie *after* the cut. They are trimmed to E and appended.
- The old archive has segments past the cut, whose numbers the new cluster will use again. Moving them aside would make a
  rehearsal destroy evidence, and copying the rest could take days. The new archive instead starts with a pointer to the
  old one, and the old one is only read.

Each node builds its own logs, and they must be the same bytes. At first nodes compared only E. But an archive that is
still growing can gain a checkpoint without E moving, which would give two replicas different entries under one term and
index. The pointer now also fixes how many segments of each lane are read, and the new topology.

Ending at the last checkpoint would have needed no derived bytes, but loses up to a whole interval more. Restoring three
nodes of that run took 34 s on a busy machine, each node deriving its lanes for itself. Its 64,232 blocks were then all listed
again, each matching its digest.

## Letting go

A replica first read only the receipt and the state before it compacted. A flipped bit among the entries, in the hour between upload and compaction, then outlived all three
sound copies. No replica can know that its copy is the last, so each now reads the whole object and compares the entries with its log. That is three more reads
of every byte, which the receipts were meant to save. Damage is mended under a new name. An entry that differs although its checksums hold is only reported, since either side may be the wrong one.

## After an accepted loss

The survivor of a lost majority can be behind the archive. The lanes then went on from its log, used segment numbers again, and were refused as "another cluster" for good.
Archived jobs vanished from the cluster, and a restore brought back those and none of the new ones.

| Option | Why not, or why |
|---|---|
| Append each lane's archived entries to the survivor's log | Lanes are archived to different epochs, so they would not fit together. The archive has no terms, and any that we made up could equal that of another node's uncommitted entry. |
| Refuse, and name `reprise restore` | A second procedure, a new archive and new folders, in the worst hour of an operator's year. |
| **Restore in place** | The cut of a restore is already consistent. The first node writes it to the archive, so all build the same bytes, with a term above any earlier one. |

A node must not do that alone, since a peer that starts a minute later may hold more than the archive. So it is part of the recovery's one plan.

## A prefix for each lineage

A log can pass the cut and still trail one lane's archive, so two histories need the same segment numbers. Earlier releases forked the lane, and let the later era win. [That order failed](lineages.md). Now each lineage has its own names, and old forks are only read.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a recovery inherit? | The segments that its logs have let go, named by their last entry and seal time. It archives up to `keep_local` again. | All that it shares with its parent: that needs the archive, and a recovery must work without. |
| Where are they, if the parent never reached the archive? | With the nearest ancestor that did | Any lineage that has such a segment: two recoveries from one disk can end a segment at the same entry and time. |
| Which lineage needs no naming? | One that holds the last hash of each of its ancestors, and has no rival | Any lineage without children: a recovery from a stale disk would hide a longer history. |
| What does a restore of a young lineage give? | What that lineage began with | Only its own segments, which is less than its parent has |
| What if folders are put back without a recovery? | One lineage then has two runs, and each may be first to archive a lane. Readers [end where the lanes part](bugs/two-runs-met-in-one-lineage.md). | To have data lanes wait for lane 0 would hold a busy lane's log for up to a minute more. |

A lineage writes its own copy of each pack that it needs, so that archiving does not wait for a parent's archive. A replica that has lost its index still does, as it needs the summary of every segment.

## When a segment is archived

A lane is cut into segments at each checkpoint, after 128 MiB, after a minute, or [5 s after activity](age.md), and one is archived [without waiting for its hashes](stalled-lanes.md). One replica uploads it, reads it back, and only then writes
its receipt; after 15 s the next replica tries. After `keep_local`, and a later lasting checkpoint of every shard, each replica compares the object with its own log before it drops that.
