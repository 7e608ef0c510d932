# The benchmark sees no cause for a window that was truly lost

**How it shows.** `reprise bench workloads/other/tiny-jobs.json` often fails check 4 on a busy machine: a fault says that news did not reach an agent for some 65 ms, and "no device stood idle in its jobs' windows".

**Verdict.** The faults are true, and the check misses their cause. The check is unchanged, so the run is still void.

**Cause.** The workload's windows last 20 ms, and move into freed time with 10 to 60 ms of notice. An agent that hears of a move only after the window's end never opens it.
Meanwhile the agent follows its old schedule, so the device is held for another job. The benchmark's provider notes a gap only when no window at all is open for 20 ms.

**Evidence.** Three runs at `--scale 0.3` on three busy cores had 54, 30 and 30 such faults. In the third, the provider also recorded the job of every window that it opened.
Each of the 39 jobs that those 30 faults listed had a window, ended in the 300 ms before the fault, in which the device was never held for it. In every fault, another job held the device during such a window.

**What would cure it.** The provider would report which windows it opened and when, and the check would ask whether a listed job's own window lost time.
A shorter `ShortestGap` is no cure, since the device may have had no gap at all.
