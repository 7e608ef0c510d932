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
content. The override therefore jumps the term to a multiple of 2³². Every message names an entry that its sender knows to
be committed, so a leader can tell a returning replica that it has diverged, and that node stops.

## Evidence

`TestChaos` mixes crashes, wipes, rollbacks, bit flips, full and slow disks, partitions, loss, reordering, compaction and
changes of members, on 1, 3 and 5 replicas; 4,000 seeds pass. One early failure was the test's: it wiped a disk while
two others had never received an entry. Those cannot be told from three wiped disks, and the lane rightly refused.

| Planted bug | Of 60 random seeds, failed | Directed tests that failed |
|---|---|---|
| votes ignore the floor's log | 2 | 1 |
| a majority of reports is enough | 1 | 5 |
| the leader keeps its record of a restarted follower | 7 | 2 |
| the log does not sync | 56 | 7 |
| votes are allowed in the floor's term | 0 | 0, until we wrote one |

Random faults seldom line up a stale disk with a dead leader, so the directed tests carry the weight. No test yet
exercises a vote that outlives 2.5 s.

## Limits

A lane that grew from one replica has a founder which, once wiped, looks like a new lane of one. It asks the other
configured replicas first, but waits only 2.5 s for them, as they may never have started.
