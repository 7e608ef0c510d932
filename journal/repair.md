# Replacing a silent journal node

## Problem

On twelve journal nodes with two empty spares, a dead replica was still a member after nine minutes, and a third death stopped the cluster. `cluster remove` mended each loss in 8 to 10 s, and nothing called it.
`may-stop` only looked, so asked three times at once it cleared three of five replicas. A dead spare blocked it for every node.

## Rule

The control lane's leader drains a journal node that has been silent for `replace_after`, by the steps of `cluster drain`. It changes only a lane's wanted replicas, and only while that lane has a leader.
That leader adds a learner, promotes it once it has caught up, and then removes the old replica. The node keeps its name and keys. If it answers again, it deletes its lanes and is a spare.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides? | The control lane's leader, through the topology | Each lane's leader: lanes would choose one spare at once, and a pause or a lease would need a second home. |
| What is silence? | No status for `replace_after`, no answer to a survey, and no lane's leader that finds it healthy | A survey every second would carry 400 workers' statuses from each control replica. Journal nodes already send theirs every 2 s, so a well cluster sends nothing more. |
| Whose clock? | Each control replica counts its own rounds while the lane has a leader | A time in the journal costs two topologies for every blink. Only the leader's count would begin again at each election. A wall clock would take the counter's own pause for silence. |
| What is "much is down"? | Two or more nodes with replicas, and a third or more of all, are silent | A half would copy a whole zone of three onto the two that carry its load. One silent node is always replaced, or a small cluster would never heal. |
| May a repair crowd a zone? | Yes, if no other spare is left. The lanes are spread again when a silent node returns. | To wait leaves a dead replica, which is worse in every failure. To spread at all times would undo an operator's `cluster replicas`. |
| Is the node removed? | Only after a week, and not if an operator drained it | At once: a partition of five minutes would cost a name and keys for good, and need `ca.key` to mend. Never: [every later power cut needs an operator](bugs/a-long-dead-spare-held-up-every-start.md). |

The same loop finishes a drain whose command was interrupted, and the removals that a recovery gave up, which had a loop of their own. So a drain's successor is now saved in the topology.
A silent spare is drained too. Like a replaced node, it holds up a [start after a power cut](census.md#the-rules-of-a-start) until it is removed, and `reprise cluster` says so.

On seven journal nodes with three lanes of five, idle, on two cores, with `replace_after = "4s"`, the control leader's replicas had moved 9.9 s after it was killed. Up to 3 s pass before a missing status counts, and each survey waits 0.8 s for the dead node. That was one run.

## Leases

A lease is part of the topology, so two requests race on one compare-and-swap. It names its nodes and when each had started, and ends when all have started again, are ready, and keep up in every lane.

- **Two leases exclude each other** if they have different replicas of one lane, or different workers. Copies move between workers by themselves, so no two are independent; a zone's lease restarts many at once. A leased node takes no new replica, so journal nodes of different lanes stay independent.
- **One lease for the whole cluster** was simpler, but a machine with a journal node and a worker could not have had both.
- **It expires,** in logical time, as a pause does. Otherwise a machine that dies in its reboot would never be replaced.

## Nodes that return, and old disks

`model_replaced_test.go` in `internal/journal/replica` searches every series of replacements, with any majority for each entry, any node joining or joining again, and any voter leaving. In each state it tries every stale minority
with disks from any earlier time, and asks the product's `tally` whether some replicas could start without the last change.

| Replicas | Spares | Replacements | States | Result |
|---|---|---|---|---|
| 3 | 3 | 3 | 26,897 | holds |
| 4 | 2 | 3 | 91,842 | holds |
| 5 | 2 | 2; once, 3 | 7,872; 275,694 | holds |
| 6 | 2; once, 1 | 2; once, 3 | 22,073; 104,830 | holds |

A replaced node's disk is old but not stale: it has forgotten nothing, and its removal lies with a majority of the voters that it knows. Taking the silent node for lost forks a lane of three after one replacement, which is why repair never does.
If former replicas are rolled back as well, beyond the minority, a start without the last change must hear a worker, and [is safe if that remembers](stale-disks.md#members-that-the-disks-misremember). That part assumes that the old topology names the spares.
The model takes each census to be of one moment, and leaves out absences; [the guard's model](census.md#the-model) has both.

## Limits

- A node that answers but [cannot serve](bugs/repair-ignored-a-node-that-ailed.md) loses its replicas too, unless it runs well for a minute between its troubles.
- Replicas do not move back to a node that returns, unless a zone is crowded. `cluster balance` does that.
- The dead replica's [absence](lost-machines.md#absences) must end before its successor is promoted. A power cut between that and its removal, normally under a second, needs `cluster lost`.
- A restart of all control replicas begins the wait again.

## Second reading

- **A paused node lost its lease.** On real processes, a node that was leased during a pause seemed to have restarted once it answered, and a second replica was cleared. A node that gives no start time must now start after the lease did.
  That one comparison trusts its clock: one that is behind keeps the lease until it expires. A zone that is wholly silent keeps its lease too. Three requests at once gave one lease.
- **A drain for silence weakened the witnesses.** A starting replica asked no drained node whether the lane has grown. So two stale disks and a replica that missed two spares' return could have forked a lane that then grew onto those.
  Waiting for drained nodes would make each power cut after two repairs need an operator. Instead, a lane grows onto such a node only once every journal node knows of its return. A replacement allows no more stale disks, and does not wait. This was found by reading, and [was not enough](bugs/a-lane-that-grew-onto-drained-nodes-forked.md).
- **A jump of logical time** ends leases and pauses early. `may-stop` still refuses while a replica is down or behind.
- **The simulator's seeds.** Four of the 200 in the ordinary tests now play repairs instead of random faults, so those tests run 204. One of the seeds that once failed does too, and 39 others found the same bug.
  The 200 passed before this reading's changes. After them, 117 that repair, reshape, grow or lose a machine did.
