# Starting again when a machine is gone for good

## Problem

A restarted replica [distrusts its disk](stale-disks.md) until it has heard a sound member of every majority. With one machine of
three dead, the restart of another therefore stopped the cluster. So did a power cut with one of five dead. The only way on was
`--accept-loss`, though nearly always nothing had been lost.

The wait is not mere caution. Let A be silent, B restarted and C running. A and B may have committed while C was cut off, and B's disk may
be a copy from before. To B and C that looks exactly like a dead A. So something must be arranged *before* the restart, or someone must say which it is.

## Options

| Option | Verdict |
|---|---|
| Demote the silent voter by a Raft change | Safe, and little code. But then if A was only cut off, and returns as C fails, A and B are a majority that cannot act. Moving a partition from one node to another would stop the lane. |
| Witness every term outside the lane | Puts workers on the path of every election. It also says too little: B may have led the last term, with A's help. |
| Witness clean shutdowns | Covers no crash and no power cut. [Not built](#clean-shutdowns). |
| A lease: B ignores A for a time after hearing C | The restart must fit in the lease, and a moved partition stalls for as long. |
| **An absence, which witnesses can end** | Chosen. It is a demotion that B can undo without C, in one round trip and one sync. |

None but the last was built, so the verdicts are arguments and not measurements.

## Absences

After 1 s of silence the leader names the silent voters and some witnesses outside the lane: usually three, and [none unless enough would outlast a minority](saved-before-serving.md#the-rule). Every replica that learns of it
takes no Raft message from those voters, and sends them only heartbeats. Once all other voters and the witnesses have saved it, and a later
entry is committed, it is *settled*. A voter whose disk is stuck need only know of it, if those who have saved it are a majority. A census then needs only the other voters and the word of all witnesses but one that the absence has not begun to end. A witness that has restarted since the opening does not count.
When an absent voter is heard, it stays shunned until the end has been saved by all other voters, or by two witnesses.

**Why a census may leave A out.** Let P be any promise (an entry, a vote or a term) of a majority, made with the help of a run of B that has ended.

1. If that majority did not include A, it lies among the voters that the census hears, and one of its members is not stale.
2. If it included A before all shunned A, then P precedes the entry whose commit settled the absence. That commit was by a majority without A, so case 1 covers P too.
3. Otherwise some replica dealt with A after the settling, and the end had been saved first. If by all other voters, one that is not stale
   reports it. If by two witnesses, one of them does from its memory: the census hears all but one, in the runs that they had at the opening.
4. No replica deals with A from forgetfulness. Its census hears a sound voter that holds the absence, and it is not proven until it has saved that.
5. The voters cannot change meanwhile: a leader ends the absence first. Otherwise C might hold a change that it does not know to be committed, after which A and B commit under the new members.

So the fault model needs no clause about witnesses' disks. [The price](limits.md#the-end-of-an-absence) is that an absence does not outlast a power cut. `TestAbsentReplicaStandsInAndIsThenWaitedFor` has A come back in C's place
and leave again, and rolls back B and any of the witnesses.

If A returns just as C fails, and all witnesses but one are out of reach, the lane waits, where plain Raft would go on.
A release that knows nothing of absences would break one by going back in, so they begin with semantics 2.

**Model.** [The guard's model](census.md#the-model) covers absences, and loses a promise if the census asks no witness, an absence counts before it is settled,
one witness can end it, a restarted witness is believed, or the census does without two. 1,000 seeds of `TestChaosWithAbsences` pass, but 100 of its seeds noticed none of three bugs planted in these rules.

## When nothing was arranged

If the machine dies in the power cut itself, no absence exists, and the two histories above cannot be told apart. But an operator knows
that A's disk is gone. It is then one of the minority that may fail, so one fewer of the others can be stale, and the ordinary census
has enough. `reprise cluster lost A` says only that. It changes no term and gives up nothing, and is refused for a node that answers or for a
majority. It is kept in memory alone: a mistake then lasts no longer than the outage, and an absence takes over within two seconds.
If the operator is wrong and A lives, this is plain Raft, which is safe unless a disk is stale as well. Only a witness could show that, so [the lane waits for them](saved-before-serving.md#the-rule).

It must work with no leader, so the call goes by the tokens that a node last knew, as `GetCluster` does. A node that has just started knows only the first operator's.

The advice was at first invisible. The client gave up with "cannot reach the cluster" while the live nodes were still waiting for a
majority, or ended on the dead node's refused connection. It now prefers what a node has said.

## Clean shutdowns

We weighed having each replica tell witnesses its last term and entry as it stops, so that a disk which matches needs no census.

| What happens | Today | With witnessed shutdowns |
|---|---|---|
| A node restarts, and all its peers are up | Unaided | The same |
| A node restarts while another has been gone for 2 s | Unaided, if there is an absence | The same |
| A crash or a power cut takes a machine for good | One command | The same, as nothing was said |
| Nodes stop one by one, and the first does not return | Unaided, if the others outlived it by 2 s and the workers ran on | The same |
| All are stopped at once, and one does not return | One command | Unaided, if the witnesses outlived them |

Only the last row gains. There an operator is at the keyboard, nothing is waiting to be saved, and the error names the command. The price is a second way to skip the census,
which must be taken back at the witnesses before a replica's next promise: otherwise a disk that is rolled back to that shutdown would match its record, and vote. That would put workers
on the path of a restart, or need a model of its own to show when it may be skipped. A mistake there loses acknowledged inputs, so we left the command.

## A lane that is added as a founder dies

A lane began only when all founders had met, and every epoch's hash waits for every lane. We considered founding in two steps, with the
lane counted only once it has a leader; the release would have misread that topology. But a process that was running before the lane
existed has forgotten nothing of it, and needs no census. The topology now lists the runs of the founders that the operator's survey saw. Those wait
300 ms for the rest, and a majority of them begins. They note whom they began without, or its empty disk would later count as wiped.

The audit then still showed routes stalled for 1.6 and 1.8 s. Founders outside the control lane learnt of the lane only by asking a random peer
each second. Control replicas now pass a new topology on at once, and four more runs stalled for 11 to 201 ms.

## A crash while a newcomer fills

A marker needs two grids. The leaver stopped its own as soon as it was unwanted, and the newcomer had none yet, so three replicas had no spare.
Listing both as wanted for a while would have needed no new rule, but an interrupted `drain` could not tell that state from a lane of four. The leaver now runs the grid until it drops the lane.

## A lane that is added as the lead moves

A new control leader waits 2.5 s to hear every worker before it moves any, so a lane that was added just then had none. Workers now enlist as soon as they hear of a new term,
and a new lane takes the idlest of those heard so far. That takes nothing from any other lane, and the first balance evens it out.
Adding a lane just after the leader was wiped, and failing a node meanwhile, stalled routes for 3,062, 1,451 and 184 ms before. In nine such additions after, it was 42 to 533 ms. One that followed a kill took 730.
