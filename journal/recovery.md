# One decision after a lost majority

The override used to work lane by lane. Empty nodes could outvote a late survivor, and nothing made the lanes fit together.
Now a node that accepts a loss runs no lane at first, so that its log stands still. It serves only `RecoveryService`, and tells
clients what it waits for. The code is in `internal/history/archive/restore`.

## Who is waited for

The lowest recovering node plans, once every other that answers says that it expects so. A node that still runs with a log holds
the plan up, unless every lane has a leader: then there is no loss, and the flag does nothing.

A silent node may be lost, or late with the best log, and the logs of the others may be old copies. Nothing tells those apart, so the plan waits for
every journal node. The operator accounts for a lost one by starting it with an empty folder, or by naming it in another's `--lost`. A majority of each lane must
still be started. A node that was named in error, and comes later with a better log, stops and keeps it.

## Where the lanes are cut

Cutting every lane to the last hashed epoch, as a restore does, would throw away what sound lanes saved while one was down, which may
be hours. The plan instead takes each lane's best log, and cuts only what rests on something that is gone:

| Entry | Rests on |
|---|---|
| A marker | Its seal, with the same time |
| Hashes, and a seal's `settled` | Every lane's digests, and stamps that balance the crossings in them |
| A stamp | The inputs in the sender's lane that caused it |

That goes round until nothing moves, and leaves logs that a crash could have left. If a lane then ends before the archive's cut,
or [far before what it has of a stall](stalled-lanes.md#the-rules), the whole cluster goes back to that. If a lane has no log and there is no archive, every node refuses, since the cut would be at that lane's birth.

No log shows whether its last epoch holds the cause of a crossing that another lane has stamped. So the node with that log
[runs the senders](bugs/crossing-outlives-its-cause.md), and leaves the epoch open: what they send then, they send whatever follows.

## Carrying it out

A node that holds a lane's last kept entry appends one of the plan's term, with the lane's voters, and in lane 0 the next topology and [word of the loss](bugs/command-runs-again-after-a-recovery.md). No log
that was given up can win an election against that, and no replica goes on from less. The new log is built beside the old from hard links,
and installed by renames that the next start finishes. The plan itself is only in memory: if all restart half-way, they plan again from what they hold.

A worker or an agent that has run on holds the fruits of entries that may be gone. Its introduction names the last recovery that it knew of at
its first link, so a journal node refuses the link before reading anything else, and the node starts afresh.

## The rules of a plan

The plan takes each lane's best log, and cuts it before anything that rests on a lost entry, until nothing moves:

| Entry | Rests on |
|---|---|
| A marker | Its seal, with the same time |
| Hashes, and a seal's `settled` | Every lane's digests, and stamps that balance the crossings in them |
| A stamp | The inputs that caused it. For the last epoch of the sender's lane, the sender is run again from its checkpoint. Without that checkpoint the stamp is lost, unless a majority of that lane holds all that is known to be committed. |

If that gives up any of the parent's archived history, the logs are made anew from the archive, as in a restore. Otherwise each lane's last kept entry is followed by one with the lane's voters.
The plan's entries have a term above any on the nodes' disks, and a replica votes, without a census, for any log that has them. A node installs its log and the lineage together, or neither.

A replica whose census must trust a disk waits while its lineage's archive has a later entry than the best log.
An archive that is silent for 5 s is not waited for. A node that finds another run's segment in its own archive refuses every call that needs a majority, until it restarts.

A lineage merges the last notice of refusals of each other lineage, once, and records that in `Topology.heeded`. Of two revocations of one node, the later end holds.
A journal node that a notice has removed is listed in `Topology.unwanted`, until the journal nodes have removed it by the ordinary steps, and `resume` refuses it. The plan revokes its keys if it takes no part and each lane has a majority without it.
Otherwise, if no node can take its replicas, they are revoked once it may stop and the wanted replicas are a majority of each of its lanes.
At each start, a journal node revokes again the tokens that it or the archive knows to be revoked, also if the archive answers late, and refuses them meanwhile.

A replica feeds workers, and its grid sends schedules, markers and jobs' updates, only within 10 s of having had a leader, since a recovery may have left it behind.
One that was frozen for that long waits 3 s, unless it leads and has committed a new entry.

The plan draws a new [lineage](../docs/specification.md#identity). Its parent is the one named in `--lineage`, or else that of the logs, or with no logs, the archive's only history. Unless one is named, there is no plan if the logs are of two lineages, or the archive has a history outside their ancestry. Logs of another lineage count as empty.
With `--rewind`, which every node must have or none, the plan takes only notices from the archive.
