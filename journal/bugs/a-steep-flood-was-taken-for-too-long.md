# A steep flood was taken for too long

**Fixed in part.**

**How it showed.** A client sent a job 5,000 messages a second, each of about 10 ms. The lane took 7,500 to 8,000 before it refused any, which is over a minute of work.

**Found by.** The measurements of [rationing](../shedding-overload.md).

**Cause.** A backlog had to last a second before its cell was rationed, so that a failover's burst would not count. The estimate of its length was hopeless after a quarter of that.

**Fix.** A backlog of over 1,024 inputs that grows, and would take over 10 s, stops its cell's client messages at once. One tick's pace may be a poor estimate, so until the backlog has lasted, this ends as soon as the estimate does, and postpones nobody's bookings.
In three runs on three cores, the lane then took 3,700 to 4,300.

| Option | Verdict |
|---|---|
| Count only clients' messages that wait in mailboxes, which no failover leaves | It took 6,300 to 7,600. Most of a flood waits for a core, where inputs are not told apart. |
| Let a cell have only so many messages that no copy has run | Not built. It would bound the first tick too. But the leader hears of no cell's progress, and a sound burst of cheap messages would wait for reports. |

**Test.** `TestASteepFloodIsRationedOnceItsPaceIsKnown`. `TestASteepFloodIsNotTakenWhole` stays marked: the first tick alone passes its bound.

**Cost.** None was seen. The large workloads were not run with it.
