# Lineages

## Problem

Nine things answered "which history is this?": the cluster's id, a restore's word, the era of a term, a recovery's number, forks, origins, growth, gaps, and marks of having run.
Four known bugs came from one cause. Two recoveries that know nothing of each other have no order, and the code gave them one.

| Order | How it failed |
|---|---|
| The era of a Raft term | Two recoveries [shared one](bugs/a-repeated-recovery-ends-the-archive.md), and archiving ended. |
| The planner's clock | An [earlier clock](bugs/a-repeated-recovery-keeps-its-number.md) gave wrong results. To order forks by it failed three runs of three with sound clocks. |
| A later era may undo forks | An [abandoned node](bugs/a-better-disk-needs-what-a-fork-hid.md) undid the wrong one. |

## Rule

Each founding, recovery and restore draws 64 random bits. Folders, links, reads between journal nodes and clients compare them only for equality. A lineage writes only under its own prefix of the archive. Where there are several, the operator names one.

That deleted eras, clock numbers, leaps of the topology's version, gaps, the records of what each recovery kept, and the writing of forks.
A recovery and a restore now share a plan, a builder of logs and an installer. They differ in how the nodes agree on the plan: by asking each other, or through one object in the new archive.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whom does a worker follow? | A lineage with most of its own lane 0, and more journal nodes than the worker's. Only nodes with entries count, and never those of a lineage that it knows to have ended. | Any descendant: one stray would take workers from a cluster that serves. Most of the founders: a cluster that has shrunk may never have that many. |
| What keeps old folders from serving? | Each folder keeps the set of lineages that recoveries have ended, and no node works for one of them. The archive objects in the census to logs that are behind it. | To object only in the census [let them go on](bugs/replaced-folders-went-on-serving.md) once they had begun. The price is that one node of a recovery stops its parent, even if the operator meant to abandon that recovery. |
| How does an operator go back? | `--rewind` | To remove the `archive` setting would also hide its revocations. To let `--lineage` mean it would drop archived inputs in an ordinary recovery. |
| What does an outnumbered journal node do? | It refuses clients while that lasts. | To stop would let two strays stop the one sound node. |
| When must the operator choose? | If the folders are of two lineages, or the archive has a history outside their ancestry | To ask only for mixed folders would let one stale disk silently drop all that a later lineage archived. |
| What if a recovery breaks off? | Nodes of the parent carry out the saved plan, and then all make a new one. | To resume the plan would let a copy of a folder begin one lineage twice. To ask the operator would set aside logs that may be a lane's only ones. |
| How are revocations kept? | The last notice of each other lineage is merged once. | To merge all notices always would keep a revocation from being taken back. |
| Where does a folder keep its lineage? | In `identity`, and as the name of an empty file | A second checked file was tried. The audit damaged both, and the node could not start. No peer can say whose a log is. |
| Who tells a client the lineage? | Calls that need a majority | A stray also answers `GetCluster`, and would end sound sessions. |

## Earlier releases

Nothing is moved. Their data is the root lineage, whose name follows from the restore's word and the last recovery's number, so a folder that missed either still differs.
For each of the three releases, a cluster was recovered under that release, upgraded, recovered again, joined by a folder from before both, and restored. Every job replayed with no divergence. Each was run once, on real processes.

## Costs and limits

- A journal node that missed a recovery always needs an empty folder, even if its log would have fitted.
- Two recoveries of one parent have no order, and a restore may be a drill. So a majority of the folders of a sibling, or from before a restore, can serve, and workers follow it if it outnumbers theirs.
- Word of growth holds within a lineage, so after a recovery only journal nodes, and no longer clients or workers, expose an image from before the cluster grew.
- An earlier release's client follows only a number that rises. After about half of all recoveries it gets `data_loss` until it is opened anew.

## Second reading

On real processes, with running jobs and open clients: recoveries with two empty folders, with `--lost`, and with all empty beside the archive of an earlier release's restore; four that were killed half-way; an empty node that met a stray first; a drill. Every replay matched.
A researcher's `client.json` worked afterwards with released commands and a new client of the released Python package. One of its clients that had stayed open kept getting `data_loss`.

Two things broke: [copies of all folders](bugs/the-way-back-ended-the-archive.md) served beside a later archive, and [workers followed a replaced lineage](bugs/workers-followed-a-replaced-lineage.md).

The replica's override took a census of its own and chose a log, which the plan had already done. It is gone. A replica must still be told the plan's last entry, since an empty one could not otherwise vote.
Its four tests had used a mode without a plan, which no node ran. They now write the plan's entry first.

The tests of eras, clock numbers and gaps went with those mechanisms. That no stray is heard, and that no client crosses lineages, is still tested, in both orders. One refusal had lost its test: that of a new archive after an earlier release's restore. It has one again.
The generator demanded that a worker follow any lineage that was put back. It now demands that a worker of the heir does not, and that it warns every journal node.

## Second reading of ended lineages, kept logs and receipts

[Three things broke](bugs/the-root-lineage-was-mistaken.md), all in the root lineage. Two ways to stop a sound cluster remain, both found by reading. Each is reported by `reprise cluster` and ended by `--accept-loss`:

- A journal node or worker of a recovery that was abandoned, or rehearsed on copies, meets the parent.
- Clusters of the first two releases have no id, and their drills have no name. So one of them takes the end of `root` from another's archive, or, [while its own cannot be read](bugs/a-strangers-word-ended-a-lineage.md), from a worker that has kept another's folder.

**Logs.** Logs of each of the three releases, run with a `keep_local` of 1 ms, were recovered without their archive at the first start of this one. So were logs that a restore had just written. None was refused, and no entry was given up.
A log lets go only of entries before each shard's lasting checkpoint, and a restore begins a log there, so `lacksCheckpoint` demands no more than both leave.

**Receipts.** A founding works with no home, and with one that cannot be written. `reprise up`, the benchmark and the audit leave no receipt. The end-to-end tests left theirs in the user's folder, and now use their own.

**Changed tests.** `TestOnlyARecoveryEndsALineage` is now given the ended lineages that it used to derive, so it could not see a plan that names the wrong one. The generator and the new test of a drill check the plan.
`TestRestartReadsOnlyTheOpenSegment` still demands an exact count, and `foundAndDie` matches more narrowly. The generator lets a worker stay out only if every member knows of the end, and now also rejects an end that no recovery made.

**One failure is not traced.** `TestNewJobsHaveAHistoryAfterARecoveryThatLeftNoIndexAndNoArchive` once failed on unfinished code with "its catalog lacks the jobs", and its output was not kept.
A submission gets that error if its client has no reading of the cluster's time from the last five minutes. The test's client has one. A new client whose first answer comes before the node's first epoch has none, so its first submission can still be refused, until the archive is back.

## Copies that start without flags

Old copies of the folders take no input once the archive or a worker shows later entries. The later folders can then still be put back.

But if the archive is down for 5 s at the start, and no running worker remembers the later history, the copies look like a restart. They serve, even if a recovery has replaced them: the later history lacks what they acknowledge, and commands may run again.
Once the archive is back, they refuse clients: within 5 s if it shows a recovery, and otherwise from the first segment that differs. Going on with `--accept-loss --rewind` keeps all that the logs hold.

After a restore, the old journal nodes can serve again, and workers that reach only those follow them.
