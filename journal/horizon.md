# The horizon

## Problem

At the target load the archive grows by 1.9 TB a day, and nothing could be deleted. Segments mix all owners, checkpoints share packs with earlier ones, and jobs share the pieces of their files. So no rule of a bucket can tell what is old.

## What expires

The grid holds the horizon, which only moves forward. A job has expired if it ended by then and is not on hold, and the grid refuses a hold behind the horizon.
So the control lane orders every hold and move, and any gateway can tell from a job alone whether it has expired.

| Option | Against |
|---|---|
| The horizon in the topology, which every node has | Nothing would order a hold against a move, so an acknowledged hold could come too late. |
| The horizon stops at the oldest running job | One service would keep everything. |
| An evidence file for each held job | It serves no log, debugger or resume, and repeats every marker for every job. |
| **Extracts, which share their markers** | An expired job's bytes stay until they are half of an extract. |

Only the last was built. A keeper answers from the extracts before it asks its index, so no reader of one job knows of them. Such a job runs from its start, since the earlier checkpoints are gone.

## The rule

**Only what the archive's latest record does not need is deleted, and what one record does not need, no later record can.**

A record is created only once a restore would reach the decisions behind it, and once its checkpoint, its extracts and two copies of the catalog have been read back.
Records are numbered, each is made from the one before, and the store lets only one collector create a number. So a collector needs no lock: it may crash, run beside another, or wake up late.

| Object | Why no later record needs it |
|---|---|
| Segment | The horizon only moves forward. |
| Pack | A checkpoint uses only new packs, and those of the one before. |
| Extract | Its name has the number of the record that it was written for. |
| Run of a table | So has its name, unless a copy that the record keeps has named it already. |
| Claim on a file | Expiry is final. That also covers claims which no log names, and those of jobs that a recovery lost. |
| Piece of a file | Pieces lie in a generation for each record. A writer pins its pieces and then looks for a later record, and a sweep reads the pins after its record. |

The price is that a data set in steady use is archived once in each generation. A retention therefore moves the horizon by a sixteenth of its period, or a day if that is less.

A full archive never gets the present. A record is then made of what it has, and [alone tells a restore of the move](bugs/a-full-archive-could-not-be-freed.md).

A lineage also deletes from the ancestors whose whole history it holds, unless another lineage there may need them. It [notes each such sweep](bugs/a-damaged-lineage-was-taken-for-swept.md), and a second heir first [gives the ancestor that record](bugs/a-second-recovery-missed-the-firsts-horizon.md). A lineage that has an heir deletes nothing.

## The seeded test

    go test ./internal/history/horizon -run EachRead -seed 1000 -seeds 40 -timeout 0

Each seed takes a whole cluster in one process through holds, tags and late messages, moves under remounts and late deletions, a full archive, lost and damaged objects, new disks, old folders, recoveries, second recoveries, rewinds with and without a retention, and restores.
Each read must give its earlier answer, or say that it has expired or is lost, with a cause that allows it. Seeds 0 and 1 run with the other tests.
They failed when each of four bugs was put back: a missing claim taken for a deleted one, a trusted run of the catalog, a result erased by a tag, and an archive that told old folders nothing.
It runs on a real clock, so a seed takes about a minute, and fixes the steps but not their timing.

## What failed

- A replay that began just after a move started at epoch 0, on a replica that had yet to read the record. The collector now tells the replicas before it deletes.
- A new replica got its log from a leader that had yet to let the expired entries go, and could never index it. An index now begins with the first kept segment, and compares that with its log.
- The segment before the horizon is kept for its final state, and names a checkpoint whose packs are gone. Checks of the archive took that for damage.

## Measured

On four shared cores, under `workloads/small.json`, moving the horizon over 25 s of history took 4.4 s in one run, and left 17 MB of over 40. With no load it took 2.4 s.
A running job of 32,000 epochs then replayed from its extracts in 0.4 s. Nothing was measured at the target load. The control lane's leader reads every lane that ran a kept job, and every claim, at each move.

## Limits

- The catalog keeps every job's description, arguments and result, and each index keeps 512 bytes for each segment that it has seen.
- Outside the nodes, expired jobs are only in the catalog's copies and in the record's own. If both are lost, a restore needs `--partial`, which gives up the jobs that the grid had forgotten.
- A rewind to logs that need expired segments is refused. Without the `archive` setting it cannot tell, and its cluster stops taking inputs once the setting is back.
- A cluster cannot know of one that was restored from its archive. A mark there would let every forgotten drill stop the retention, so a restore or its cluster [copies the history](bugs/a-restore-without-a-copy-lost-its-history.md).
- A lineage that was given up is never swept.
- If some of a kept job's history is lost, nothing is collected until an operator gives that job up.

## Second reading

On real processes, these jobs replayed, exported and verified after three moves, an added lane, new disks in every journal node and worker, and a restore: split jobs, a caller of an expired service,
dependents, continued jobs, scripts with files, steps and helpers, a held member of an expired array, and a script that resumed after two moves. Request ids and a revocation held, and a schedule kept its files.
Archives of all three releases were collected and restored. Under a retention of 1 s and ten kills, wipes and pauses, 102 holds were acknowledged and 10 refused. All 102 jobs replayed after a restore, as did 55 held scripts that shared one file with expiring ones.

Nothing that those runs needed was deleted, but the outside checker found the lost rejections above. These broke, and are mended:

| What | Now |
|---|---|
| `horizon keep 6m` would delete all but six minutes, unasked. | It needs `--yes`, and otherwise names the time. |
| A recovery or rewind from logs that began among expired segments served, and archived nothing. | Logs that continue the archive inherit through its first kept segment. Others are refused. |
| An index that was cut back to an expired segment never recovered. | It starts again from the archive. |
| A restored cluster could not compact its log once the old one had collected. It could also take the old one's later record for its own. | It follows the old archive's holes, and takes only a record from before the two parted. |
| Without a sound copy of the catalog, a restored cluster would never have had one. | The restore refuses, or with `--partial` goes on from the horizon's checkpoint. |
| After a partial restore, a loss within 512 epochs of any kept job stopped collecting. | Steps begin and end with the jobs' lives, and the problem names the jobs. |
| `reprise why` crashed when a cause had expired. | It says so. |

The changed tests only follow new signatures and tiers, and are as strict.
