# Backing up while a lane is stalled

## Problem

An epoch's hash needs every lane, and a segment was archived only once its epochs were hashed. So one data lane without a majority stopped the
archiving of all. With an *empty* lane stalled for a minute, a restore lost 592 of a healthy lane's 742 acknowledged messages.

Four things stood in the way, and removing only the first would have changed nothing:

1. The archiver waited for hashes. That was for semantics 1, which dropped carried bytes. Later segments are whole.
2. Once the chain is far behind, epochs are long, so no sign of activity ended a segment before its minute was up.
3. A restore ended at the last epoch that was verified in every lane.
4. The stalled lane's last segment never closes, and the others rest on it. Lane 0 has hashed and settled those epochs, and any lane may hold stamps of crossings that were sent in them.

## Options

| Option | Verdict |
|---|---|
| Restore to the verified epoch, and offer the later inputs again | Not built. They would meet other states, so acknowledged replies and jobs' ids would change. |
| Keep the healthy lanes whole, and call the orphaned stamps recorded inputs | Not built. The stalled lane's cells would run again, and send other crossings under numbers that are stamped already. Those would be dropped as duplicates. |
| Strip all digests and hashes after the verified epoch, and let the new cluster make them again | This was the first plan. But the grid reads a seal's `chained`, so lowering that changes its decisions, and keeping it needs the hashes. |
| Let a stalled lane close its segment | Segments' ends follow from the entries alone, which is how replicas check the archive. |
| **Archive all there is, and fit the lanes as a recovery does** | It adds no replayed rule, and [the fitting](recovery.md#where-the-lanes-are-cut) exists. |

## The rules

All of this waits for semantics 6, since an earlier release would call such an archive partial, and ends segments elsewhere.

- A segment is archived when it closes. A log still lets it go only once it is hashed.
- A chain that is over 32 epochs behind ends a segment after 5 s.
- A replica of a data lane that has stood still for 2 s archives what its log has after the archive's last segment as a **tail**, with the files that its reachable holders name. That [needs nothing but the log](bugs/a-lone-replica-archived-no-tail.md). Each further tail of one segment waits twice as long. A lane that returns [keeps its backlog in a tail](bugs/a-restore-ended-where-a-stall-did.md) too.
- If lane 0 is archived for over 4 s past the verified epoch, or 2 s if its hashes have stopped, the restore's first node writes every lane out, and cuts only what rests on a lost entry. The plan has each lane's end, so that all nodes build the same logs. A recovery that goes back to the archive does the same. Every job is set back, as after any restore, so no command runs again.

A tail includes entries that are not known to be committed. A follower learns of a commit one message late, and by then its crossings may be stamped elsewhere. But the lane may later go on with other entries. So
every stamp of a crossing from a tail's epochs is checked by running its sender, and not only those of the last epoch.

If every replica of the lane went down at once, there is no tail. The restore then **remakes** the lost epochs through the last settled one: markers and decisions from the grid, and digests from the cells, run with no input.
They count only as far as they give the saved hashes, and their crossings balance. Stamps run ahead of the hashes, so the markers go on through the last epoch that a stamp names, and [all stamps of remade epochs](bugs/a-remade-lane-kept-stamps-without-causes.md) are checked as a tail's are.
That covers a lane that is empty, idle, or driven by timers.

If the lanes that fit lack the last verified epoch's hash, or must be cut before a checkpoint that they start from, the restore [takes an earlier epoch](bugs/a-checkpoint-within-a-stall-voided-its-backup.md).

Any other restore takes the old path. One path for all would lose a few epochs less, and would put every restore through the new code.

Three more places compared histories by their verified epoch, which says nothing beside a stall:

- **A recovery** whose logs lack some archived segment [fits the archive too](bugs/a-recovery-preferred-a-log-to-a-longer-archive.md), and goes back to it if that gains a longer stretch than it costs.
- **A new lineage** is [read as it began](bugs/a-second-restore-lost-the-stall.md) until each lane has archived again all that it kept of the stall, in segments or a tail.
- **An ancestor** is [continued](bugs/the-horizon-deleted-an-abandoned-stall.md) only if its heir has the end of each lane.

## Results

Six journal nodes as processes, on four busy cores, with a folder as archive. Two of a lane's three replicas were killed, later all nodes, and the cluster was restored. Each row is one run, of a client that sends to the healthy lane.

| The stalled lane | Stall | Acknowledged messages lost | Restored and serving after |
|---|---|---|---|
| Empty, before this change | 60 s | 592 of 742, the last 64 s | Not measured |
| Empty | 60 s | 30 of 1,255, the last 1.7 s | 5.7 s |
| With half of a ring that sleeps 2 ms a hop | 195 s | 15 of 1,872, the last 2.1 s | 23 s |

In the last run the ring went on, and all 19,358 epochs replayed.

## What is still lost

If a stalled lane took an input in its last seconds that no running replica holds, the hashes and stamps after it rest on something that is gone. Lane 0 is cut there, and so every lane is. That needs all its replicas down at once, or only lagging ones left.
A recovery from the nodes' disks has the same limit. If that gives up inputs, and over 10 s of the archive, the restore needs `--partial`. It prints where each lane ends, and how much more the archive has. With calls between two lanes, and all replicas of one killed 40 s before the site,
the sound lane lost 646 of 768 acknowledged messages.

We looked for a way round, and merged none:

| Way | Why not |
|---|---|
| Keep the later entries, and hash the epochs again without the lost input | It serves only if the input had no effect outside its lane. A job that ends, books or calls has one, and that stamp would have no cause, so [no replay would match](limits.md#an-input-on-no-running-replica). |
| Remake the lane's stamps from their senders, as its markers are remade | Nothing else records in which epoch and order the lane took them, and a client's input has no sender to run. |
| Have the workers hand over what they were fed | It would serve while a worker outlives the replicas. But workers would have to keep every input until it is archived, and gain a way into the archive. They are fed only their own shards, so the restore would have to merge those into remade entries. |
| Have a replica archive its tail as it stops | [Tried](experiments/tail-at-a-stop.patch), with one run each. When all three got SIGTERM 25 s before the disaster, the sound lane lost 4 s, and not 29. After SIGKILL it still lost 28. Every stop of any node would write each lane's last seconds, and wait up to 2 s for a silent store. Tests that stop a lane would no longer reach the remaking. It was not run against the other tests, and is worth finishing. |
| Hash an epoch only once it is archived | Every hash, and all that waits for one, would come 5 s later and depend on the store. |

A replica that starts again before the site is lost archives its tail, even without a majority.

## Cost

The first node needs room for all lanes from their checkpoints, and runs the senders of the last stamps from before the stall. The new cluster runs the whole stall again before it verifies anything, as later checkpoints are left out. We did not measure a stall of hours.

## Tests

`TestAStalledLaneCostsTheOthersNoInput` stalls a busy, an empty and a ticking lane on real nodes. It wants every acknowledged message back, a ring that loses and repeats no hop, a job with a window terminated, balanced crossings and a clean replay.

`TestEachCopyOfAnArchiveRestoresTheLanesBesideAStall` films a simulated cluster, with real checkpoints and calls between lanes, while a lane stalls and returns. A third of the runs have `finalize` within 6 s of the stall's start.
It plays the film to real archivers in simulated time, beside a store of up to 0.2 s a request, which in a third of the runs is down near either end of the stall. It restores each state that the archive passes through.
No sound lane may lose over 10 s at the last moment of a state, and no copy may give over 4 s less than an earlier one. Half of the runs then start a cluster from one of those copies, stall it within 10 s, and judge its archive in the same way.
The last archive is checked and replayed from the founding. `TestALaneThatSendsByATimerIsMadeAgainThroughItsLastStamp` does the same for a lane that leaves no tail. `-first-stall` and `-stalls` choose the seeds.

The bound of 10 s is not demanded in a cluster's first 10 s, or until an outage or a restored cluster's inherited segments have had 30 requests for each 5 s. Each lane has one archiver, and no files.

| Runs | Result |
|---|---|
| 400 generated, when the test was new | Two found [stamps without causes](bugs/a-remade-lane-kept-stamps-without-causes.md). Two lost up to 10.4 s, which led to the rule of 2 s and to more frequent tails of a backlog. |
| 1,300 generated, on fresh seeds after those fixes | Four lost between 10.0 and 11.1 s, and nothing else failed. |
| 30 random disasters on real processes, before those fixes | None lost over 6.0 s, and each replayed. They drew kills and pauses of a lane's majority, its return, a mock of S3 at up to 0.2 s with outages, large files, and second restores. |

The four are an open bug, in the first 10 s of a stall: seeds 8420378 and 8420438, and without a tail, 9530018 and 9530194. Three had a store of over 0.16 s. Seeds shift with the product, and the first of these no longer shows it.
Of 30 more runs with the store set to 0.2 s, one lost 10.3 s, and was traced. Lane 0's segment had ended 1.5 s into the stall, which is under the rule of 2 s, and 3.8 s after the stalled lane's last one, which is under that of 4 s. So the restore gave up those seconds, and the 6.4 s that the next segment took to close and arrive came on top.
`TestARestoreEarlyInAStallKeepsWhatTheStalledLanesTailHas` is marked at that cause. A shorter overhang would send more plain restores down this path, which costs their calendars more.

The lineages' generator reaches this code in a few seeds of a thousand. Its checkpoints are noise, so there the remaking logs that it fails.
