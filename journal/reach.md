# Leaders that their peers reach, and others do not

## Problem

Raft judges a leader by its peers. One that was cut off from the workers alone kept the lead, and crossings waited 31 s, until it was stopped
by hand. Cut off from the agents alone, the control leader took them for silent and revoked every window.

## Options

These were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| A leader that hears no worker steps down | It cannot tell a cut from dead workers, so the lead would circle. It misses a cut of its own sends. |
| Followers forward offers and answers | Every message kind needs a second path, and a broken link stays on the route |
| Followers count repeated `WhoLeads` | Producers also ask while a lane is merely held up, and stop asking once the lead has moved, so it would move back |
| **Those that dial name the replicas that do not answer** | It tests both directions, and says which replica would do better |

A replica counts as unreached after 250 ms and two questions with no message of any kind, so a standing queue is no cause. The lead moves only to a replica that
strictly fewer nodes fail to reach, so the moves end. A node keeps asking each second while any replica is silent; that keeps the
lead from returning to the preferred node. Moving the lead was not enough: the old leader then fed copies that could not reach it, so a worker's feeds follow the same word.

Silence is judged apart from this. After half the limit, the leader's grid host asks the others, and an agent is silent only if none has heard it.

## Measured

One run of `reprise audit`, with a load average of 25 to 45. No device went down. A route here ends at its first reply, so these figures do not show how long crossings waited. In another run, three cuts from the
workers moved five leads, each 0.40 to 0.52 s after its cut.

| Cut off | Longest route |
|---|---|
| The control leader, from the workers | 17 ms |
| A data lane's leader, from the workers | 36 ms |
| The control leader, from the agents | 380 ms |
| A data lane's leader, from the agents | 513 ms |

After many failures, a leader that agents could not reach once stayed for 4.3 s, since all earlier moves of the lead counted against its handover. Now only a handover that follows
another does, which still stops an agent's word from keeping the lead moving. Our first version counted every handover, and one run of it stalled for 1.4 s, no better than the 1.3 and 1.4 s before.
That may also have been a lane that one agent alone used, whose word took 1 s to count; it now takes 0.4. In two runs after both changes, with a load average of 50, four such cuts stalled routes for 516 to 653 ms.
One reply in another run waited for the cut to heal, as both copies had sent it through the old leader. A replica that an agent cannot reach now feeds no twin, if another can.

## What remains

The workers' word is now one input of [the rule for who leads](who-leads.md).
Workers and agents of the first release name nothing, so they move no lead. An agent could cause handovers by lying, so the second option has since been built [for agents](bugs/an-agent-could-move-a-lead.md), whose word no longer counts.
