# One worker's ceiling slows all copies

**Open.**

**How it shows.** With one worker of three running for 1 ms in 20, a job that only computes made 1,213 loops where 5,144 were due. A wrong worker can ask for a low ceiling too. No result is wrong.

**Found by.** The [second reading of the gate](../gate.md), on a real cluster.

**Cause.** Each worker journals the pace that it can keep up with as an `Overload`, and a cell keeps to the lowest. A ceiling lapses 5 s after its last renewal.

**Why a second worker's word is no simple fix.** With two copies, both must vouch for every output, so the slower one needs its ceiling, or it falls ever further behind. The same holds for one of three while another is down.
So the rule depends on how many copies of the shard are keeping up. Only the data lane's leader knows that, and `Overload` goes to the control lane's.

**Test.** `TestOneWorkersCeilingDoesNotSlowTwoOtherCopies`, which is marked.
