# Bulk: checkpoints, large results and full disks

## Problem

Checkpoints rode whole through Raft. An idle job of 100 MiB put 105 MB into its lane, and into the archive, for each one. With 5 GB of state
and 100 MB/s of large results in one lane, light jobs waited 197 ms at the median and 649 ms at p99, and each replica wrote 13 GB in 90 s.
[The figures](measurements.md#beside-bulk-data) have their method.

## Checkpoints

| Option | Why not, or why |
|---|---|
| Differences against the last checkpoint, still in the lane | The leader still sends each changed byte to every follower, and nothing in a log can be thinned. |
| One file for each chunk, named by its hash | 160,000 files and syncs for 5 GB, and as many objects in the archive. |
| Packs, with an index of all chunks on each replica | The index grows with history, must outlive crashes, and needs a count of references before anything is deleted. |
| **Packs that only the uploader looks into** | The store is a folder of files that never change. The uploader compares with one checkpoint, whose chunks it remembers or reads from the packs' heads. |

Only the last was built; the others lost on paper.

Comparing with just the last checkpoint misses state that comes back, but gives deletion a rule without counts: a pack is in use from
its own epoch until the first checkpoint that does without it. Two things keep that true. A pack's name includes its epoch, and
the ledger ignores a layout whose base is no longer the latest.

Chunks end where their content says, since one cell that grows shifts all behind it. The search for ends costs more than SHA-256, so the cutter first tries the size that followed last time.

An unchanged job of 100 MiB now adds 55 KB to a replica's packs for each checkpoint, which is 0.05%, and the archive grows by 103 KB in all. That is not nothing,
because the chunk with the shard's epoch always changes. So a shard of under about 5 MB pays more than 1%.
Our first measurement flattered us: its arrays were shifts of one another, and 100 MiB went into 9 MB. The benchmark's jobs begin with equal state too, which a shard stores once.

## Thinning

A checkpoint is kept if it adds no more bytes than the replay that it spares is worth, as a log is compacted when it outgrows its snapshot. The uploader decides, and the lane records it,
so all replicas and the archive agree, and the archive never needs to delete. Shards that decided freely would share no epoch, and a replay of the whole grid needs one.
So each checkpoint stands for the longest power of two of time that it is the first in, and a shard that keeps few keeps a subset of another's.

The price is that a job with much changing state and little work replays from further back, even for a recent epoch: by at most 73 minutes.

## Losing packs

Two of three replicas hold a passing checkpoint, so a sole survivor may lack it. A copy that cannot get the latest asks its replica for one that it holds whole, and a log is compacted
only behind such a one. A simulated cluster that loses every pack on every disk carries on.

The simulator's first check was that all replicas hold each lasting checkpoint in the end. A planted store that confirmed packs before it had them passed it, since one
request had already gone out and repair did the rest. The check now also looks at the disks when a layout is offered.

## Large results

We expected to need results stored first and ordered by their hash. That would change feeds, indexes, the archive and evidence, and a shard would still wait for the bytes before its next input.
Measuring showed that 100 MB/s alone is no trouble: p99 was about 20 ms once checkpoints had left the lane. The trouble is a burst, which queues in the agent's ordered stream. So large
results wait at the agent, by job, behind a window that shrinks when their own acknowledgements slow down. It needs no new format, and sees a queue at any stage before the commit.

| p99 in ms, with 1.6 s at 300 MB/s, on a shared machine | Light jobs, before | After | Large results, before | After |
|---|---|---|---|---|
| Load average about 35 | 605 | 27 | 567 | 1,096 |
| The same, another seed | 784 | 33 | 478 | 981 |
| Load average rising to 85 | 2,414 | 3,385 | 2,392 | 7,217 |

The last row is a miss. When the disk stays slower than the devices, 128 MiB pile up, and the agent stops polling its driver for all devices at once.
Each agent also keeps at least 2 MiB on the way to a lane, so many agents can still build a queue together, and large messages from clients or jobs are not held back at all.

The simulator's new check of order found an older fault: a batch that filled during a poll was offered at once, ahead of results that its job's earlier window still held.

## A full disk

Letting only the cancellation in left the job `cancelling` for ever, since its end follows all that it has sent. Letting crossings in all the time would let a chatty job use up the reserve.
So a cancellation opens every lane to crossings for 10 s. That passed in the simulator and failed on a real full disk: a refused producer asks with empty offers, which were still refused,
and the simulated jobs had had nothing to send. The test now has a job that does. On real processes `cancel` then took 0.6 s.

## Checked again

On real processes, after packs were paced anew. The first four rows had checkpoints every 4 s, an archive, and one lane.

| Claim | Seen |
|---|---|
| Checkpoints stay out of the lane, and unchanged state is nearly free | Ten checkpoints of an unchanged 100 MiB added 470 KB to the lanes, markers included, 880 KB to the archive, and nothing to the packs. |
| Old ones are thinned | After 20 MiB was rewritten ten times, a replica held two versions, and then one. |
| Changes of members cover packs and large inputs | A journal node was replaced, and its successor had all the packs. |
| So does repair | Then both other nodes were wiped, one after the other, the second along with all workers. Both jobs answered rightly, and they and the grid replayed. |
| Light jobs keep 50 ms beside 5 GB of state and 100 MB/s of results | A p99 of 20 ms, and 33 for the large results, in one run of 25 s with all checks passed. |
| A disk warns by default | On 1.2 GB that were filling slowly, after the ten minutes that a forecast needs. Days ahead is tested only on made-up samples. |
| `cancel` works on a full disk | 1.0 s |
