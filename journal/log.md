# One log per node

## Problem

A journal node runs several lanes, each committing hundreds of batches a second, on one disk. The same bytes are the
audit trail, read at random for years. So: one sync for all lanes, no byte written twice, and a start-up time that does
not depend on the size of the history.

Early trials put bare etcd Raft with fsync, five replicas, at 1M to 3M ready-batched 64-byte inputs a second (p99 2 to
3 ms, and 6 to 11 ms). NATS JetStream with three replicas reached 129k to 185k singly and 5.4M to 5.7M at 2,000 to a
message. Batching decides the result, so the writer takes whatever is waiting and never waits on a timer.

## Making the sync cheap

Write plus sync on ext4 on a virtual disk, in µs; three alternating runs, of 300 small or 60 large writes each:

| File | 1 KB p50 | p99 | 256 KiB p50 | p99 |
|---|---|---|---|---|
| append, fsync | 226 | 636 | 520 | 959 |
| **append, fdatasync** | 224 | 590 | 504 | 1,028 |
| extended by ftruncate | 164 | 820 | 496 | 979 |
| fallocate | 153 | 546 | 473 | 1,130 |
| filled with zeros first | 139 | 448 | 423 | 746 |

We expected preallocation to matter. It saves 60 to 85 µs on a small write, against a budget of 20 ms, and next to
nothing on a large one. Zero filling writes every byte twice. The other two leave a tail of zeros for recovery to tell
from damage. Plain appends stay. A disk with dear journal commits might decide otherwise; we had none to measure.

**What did matter was starting a segment.** The first version synced the directory record, the folder, the index file and
the folder again, then the batch: five syncs. With every simulated disk at 100 ms a sync, followers took a leader in the
middle of that for a slow one (630 ms against their 210 ms), and there were 3 to 7 new terms in 15 s. Now the directory
goes out with the first batch and the index file is never synced: two syncs.

## Finding an entry

Options were an index of all entries in memory (grows for ever), a manifest file (another file to replace atomically, and
a single point of damage), or the whole directory at the head of each segment. We took the last. It holds runs, not
entries: a number pair for each term and segment of a lane. Opening reads one segment, and the previous segment is the
fallback if that one's head is bad. Its cost is that directories grow with the number of live segments; archiving bounds
that. Indexes within a segment are separate files, loaded on demand, and rebuilt by a scan if lost.

No file is reopened for writing. That settles a failed fsync too (the kernel may then call lost pages clean): the batch
is written again to a new segment.

## Damage

Cutting the log at the first bad record anywhere is simplest, but one flipped bit in last month's segment would then
copy a month again, and two replicas with one old flip each would be a stale majority. So only the newest segment is cut.
Older entries are fetched singly from peers. We meant to repair them in place, but that needs the index and the file to
have survived; patch files beside the segments also cover a missing segment.

A torn write and a damaged confirmed one need different answers on a sole replica. Each record therefore states how much
of the file was synced before it: a sound record past the cut that claims more proves damage. The last batch has no such
witness, so a compaction writes one more record before it deletes files.

Seeded runs found what we had talked ourselves out of as too rare: in 4 of 2,500 seeds, the best log at a restart ended in
an uncommitted entry that was unreadable and on no peer, and the lane waited for it for ever. Such a replica now reports
its log as ending before that entry, and counts as one of the stale minority.

## Result

Three nodes in one process on 4 cores, TLS, one shared disk: 0.72 to 0.79 ms for a 1 KiB commit, and 294 to 352 MB/s
on one lane. A payload is copied by Raft when proposed, once into the write buffer, and by the wire's encoder and decoder.
