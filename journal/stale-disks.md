# Replicas that distrust their own disks

## Problem

Raft assumes that a replica remembers. In early trials a committed entry was overwritten, with no error, after a voter
came back empty or rolled back while the leader was down. `TestWithoutTheGuardACommittedEntryIsOverwritten` keeps that
scenario. A rolled-back disk is a valid log, so nothing local can detect it: every start has to be treated as one.

A replica can have forgotten three things.

| Forgotten | Harm |
|---|---|
| entries that it acknowledged | it elects a leader that lacks them |
| a vote | two leaders in one term |
| a term | it helps a deposed leader to commit |

## Options

**Wait until a leader has caught it up.** The obvious rule, and wrong twice. The leader may be the deposed one
(`TestForgottenTermDoesNotReviveAnOldLeader`), and at a cold start there is no leader.

**Ask a majority.** Of three replicas, the stale one and one that merely lagged are a majority. Planted in the code, this
rule fails five tests and 1 of 60 random seeds.

**Ask enough to meet every majority (chosen).** The unheard voters plus those that may be stale must be fewer than a
majority. With three replicas that means all three, always; it is the price of surviving a stale disk. The highest term
and best log among the reports are a floor. We first meant to forbid voting until the replica's own log reached the
floor, but at a cold start that leaves one voter. It votes at once instead, as if its log were at the floor.

The floor may include entries that were never committed and have since vanished, so a later, lower census replaces it.

**Promises in flight.** With five replicas one may go unheard, and that one may hold the previous run's vote or
acknowledgement and complete a majority later. Carrying every peer's incarnation on every message would close that, at the
cost of more state to get right. We let votes expire after 2.5 s, wait that long, and require a report from the newest
leader. This is the only place where safety rests on time, and it is not used when all voters answer.

## The leader's memory of the follower

etcd's leader never lowers what it believes a follower holds, and its next heartbeat makes a wiped follower panic
(commit past the last index). Each start therefore has a random run id, and messages meant for another run are dropped.
An election would reset the leader's record, but would stall the lane at every restart of a follower. Instead the leader
removes and re-adds the peer in its own memory. Done plainly, that briefly turns a quorum of 3 in 4 into 2 in 3, so a
voter that never answers stands in meanwhile.

Dropping everything meant for another run was too much: newly added voters had never met, lost each other's first vote
request, and stalled a handover for 170 ms. Requests that assume nothing of the receiver now pass.

## The override

Going on with a bare majority can lose entries, and then reuse their index and term, which Raft takes as proof of equal
content. A [recovery](lineages.md) therefore begins a lineage, whose nodes do not talk to the old one's. Every message names an entry that its sender knows to
be committed, so a leader can tell a returning replica that it has diverged, and that node stops.

## Wiped, or merely behind by everything

The census also refuses when it can *see* that a majority is stale: damaged, or empty while a peer holds committed entries.
That is outside the fault model, but going on would lose confirmed inputs with nobody having agreed to it. At first every
empty log counted. So a founder that failed in a lane's first milliseconds, plus one real wipe, stopped the lane until its
operator gave the override: 9 simulated seeds of 100,000.

| Option | Verdict |
|---|---|
| Go on from the best log whenever all have answered | Safe within the model, but two real wipes of three would lose inputs silently |
| Mark the disk at every start, before answering probes | A wiped disk marks itself too, so nothing would ever count as wiped |
| Mark the node's disk once, and let that cover lanes added later | Not needed, as below; and a lane that was dropped here would look intact |
| **Mark only while the lane has no entry, and begin only when all have** | Chosen. It costs one sync and one message when a lane begins |

A replica writes the mark after a census of *all* voters, taken since its own start, shows no entry anywhere. It takes part
only when every voter has said that its mark is durable. We had thought that a lane added while a replica is down needed
more. It does not: such a lane has never begun without that replica's answer. In the seeds in question the replica had
answered, and failed before the first entry came.

**No false alarm.** The first entry needs a leader, and so a replica that saw every voter's mark. A voter that joins later is
promoted only with entries on its disk. So a voter that is empty and unmarked has lost something, and is rightly counted.

**No lost alarm.** A wiped disk gets the mark again only from a census with no entry in it, and then there is nothing to protect.
Dropping a lane, or losing its snapshot, clears the mark.

**Rolled-back disks.** A copy from before the first entry bears the mark, though the replica may have acknowledged much
since. That is harmless, because the mark is never a reason to trust a disk. Every replica that has not been proven since its
start still counts as possibly stale, up to the largest minority, and votes by the floor. The mark only keeps the count of
*certainly* stale disks from passing that bound. Within the model the true number is within the bound, so the census is as
sound as before. Outside it, such a copy now goes unnoticed like every other rolled-back disk, where it used to be caught by the luck of being empty.

The price is that a lane does not begin while a founder's disk takes no write at all. The replicas say which one it is.
Our first version read the mark back from the log, which in simulation shows a write before its sync has ended. The test that
crashes a founder at every half millisecond caught that; the replica now waits for the writer's confirmation.

## Letting a replica go

A change of members is committed before any disk says so. A power cut just then left the others waiting for the node that the
leader had already stopped listing. We could not let them start without it: it may have been the leader, and have committed more under
the old members. Instead the leader commits the same members once more, and lists the leaver until then. A disk that holds
a change knows the one before it to be committed, so a majority of those that stay now know. The replacement test again cuts
the power at the instant that the leaver is no longer listed.

## Evidence

`TestChaos` mixes crashes, wipes, rollbacks, bit flips, full and slow disks, partitions, loss, reordering, compaction and
changes of members, on 1, 3 and 5 replicas; 4,000 seeds pass. For a while it spared disks that had never held an entry. That hid the
false alarm above, and is undone.

| Planted bug | Of 60 random seeds, failed | Directed tests that failed |
|---|---|---|
| votes ignore the floor's log | 2 | 1 |
| a majority of reports is enough | 1 | 5 |
| the leader keeps its record of a restarted follower | 7 | 2 |
| the log does not sync | 56 | 7 |
| votes are allowed in the floor's term | 0 | 0, until we wrote one |

Random faults seldom line up a stale disk with a dead leader, so the directed tests carry the weight.
`TestAVoteDoesNotOutliveItsVotersRestart` has a candidate pause or sleep for longer than a vote lasts. A virtual machine whose clocks all stand still while it is paused can still count an old vote.

## Members that the disks misremember

The census assumes that a minority of the voters are stale, and took the voters from those same disks. After growing from 1 to 3, the wiped
founder is a minority, yet all of the lane that it knows. It founded the lane again. From 3 to 5, two rolled-back disks and one that had been down
did the same, and told the two sound nodes that they had diverged. Asking the wanted replicas for 2.5 s was no cure, since that list came from the disk too.

No rule among the old voters can help, so someone else must remember.

| Option | Verdict |
|---|---|
| A token that `init` writes and the first start uses up | It would travel with the credentials, which are copied again to a rebuilt machine. It does nothing for a rolled-back disk. |
| Grow only when every old voter knows | Useless from 1, and blocks growth when a node has just failed |
| A majority of witnesses that remember, at every cold start | Provable, but workers' folders are disposable by contract. Emptying them would stop the cluster. |
| **Believe any witness; demand answers where they must help** | Chosen |

A record at a witness was once true, so heeding it is always safe; the question is only whom to wait for.

- If more than half of the voters are proven, nobody: every majority then has a member that has been running, and any later change of members is in the floor.
- Otherwise a fork needs more stale disks than the old lane tolerates, which takes two more replicas. Each was promoted with the log on its disk, and
  the stale minority is spent on the old voters. So it would be enough to hear all but one of the other journal nodes, if both were known. The files may name only one, so [all must answer](saved-before-serving.md).
- They are known from the latest topology that any reporting voter has, or from `reprise.toml`, which is not on the data disk.
- If neither names them, only workers can tell. A lane of one or two always waits for one. A larger lane waits 2 s, since it must also start for
  an operator who has no worker yet. [The manual](../docs/specification.md#starting-a-replica) lists what is left.

Witnesses hold a committed position, not only the members. That makes founding a one-time act with no further rule, and catches the rollback of
a sole replica or of all replicas, down to the last second or so.

Two mistakes were found by `TestGrownLaneIsNotForkedByItsFounders`. A node of the release has no witness, so one that keeps sending other messages
counts as having nothing to say. At first one old message and one new counted, and the second came just ahead of the warning. And a newcomer's
witness knew only what leaders had told it, though the log lay on the same disk; it now reads that too.

[The census](census.md) says which reports may be counted together. [Lost machines](lost-machines.md) says how replicas start when a voter never answers.
