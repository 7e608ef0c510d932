# One worker's ceiling slowed all copies

**How it showed.** With one worker of three running for 1 ms in 20, a job that only computes made 1,213 loops where 5,144 were due. A wrong worker could ask for a low ceiling too. No result was wrong.

**Found by.** The [second reading of the gate](../gate.md), on a real cluster.

**Cause.** Each worker journaled the pace that it could keep up with as an `Overload`, and a cell keeps to the lowest. A ceiling lapses 5 s after its last renewal.

**Why a second worker's word is no simple fix.** With two copies, both must vouch for every output, so the slower one needs its ceiling, or it falls ever further behind. The same holds for one of three while another is down.
So the rule depends on how many copies of the shard are keeping up. Only the data lane's leader knows that, and `Overload` went to the control lane's.

**Fix.** No lane takes a control input from a worker. Workers tell the cell's own leader, which journals the pace of the second fastest copy. A copy that asks for nothing counts as unlimited while it is within 30 epochs
of the furthest copy, and otherwise not at all. An owner's new jobs begin slowly only if all the workers that need the ceiling name the owner. A third copy that cannot keep the pace falls behind, and is replaced like any laggard.

The messages are not retried, since workers renew them every 1.7 s. A former leader's ceilings stay until they lapse.

**Tests.** `TestOneWorkersCeilingDoesNotSlowTwoOtherCopies`, `TestACeilingHoldsIfNoTwoCopiesAreFaster`, and those of `internal/journal/lane/ceilings`.
