# Memory that was not live

## Problem

`corvane` took 8 GB, of which 1.9 were live, against an aim of 4. A heap profile showed three quarters of a journal node's live heap to be the log's cache of 128 MiB. The collector's room was then up to five times that,
so each cached byte cost six. A fifth of a worker's garbage came from the copy that a service makes before each call, which built two lists of the process's registers even where the copy was then too large.

## Changed

| Change | Why it is enough |
|---|---|
| The log keeps 32 MiB | That is over a second of `corvane`. Replicas and copies that are further behind were already read for on another thread, and find the bytes in the system's cache. |
| Room for 4 s of garbage, not 8 | A node still collects in [its turn](where-routes-wait.md#the-collector), which comes every 1.5 s. |
| The room may be ten times what is live, not five | A leader's live heap is now small, and would have been collected several times a second. |
| The service's copy works in scratch space | It costs the same fuel. |

A cache outside Go's heap was not built. Entries are shared with Raft and with feeds, so each read would have had to copy them.

## Measured

`bench workloads/corvane.json --journals 5 --replicas 5` on an idle machine of 32 cores, at c163635b, stopped before the checks. Three runs of each, in turn. "Without" has the first three changes and [gathered crossings](gathered-crossings.md) taken out.
They were not timed singly. The host kept the processors waiting for 7 to 33 s in each set of runs.

| | Aim | Without | With |
|---|---|---|---|
| For 20 s: peak memory, GB | 4 | 8.0, 7.7, 8.0 | 4.6, 4.8, 4.2 |
| The loops' route p99, ms | 10 | 22, 14, 18 | 14, 15, 15 |
| Cores | 10 | 15.7, 14.8, 14.6 | 15.3, 15.2, 15.1 |
| `--scale 2.5` for 10 s: memory | | 11.3, 11.5, 14.3 | 12.2, 11.1, 12.6 |
| The worse of the loops' and the wide job's p99 | | 340, 279, 100 | 91, 101, 302 |
| Replay of the whole grid, s | | 7.0, 5.5, 5.9 | 6.5, 5.8, 6.0 |
| `--scale 3.3` for 6 s: that p99 | 50 | Not run | 1,527, 4,385, 3,970 |

**Only memory has moved, and every aim is missed.** The more frequent collections may cost 0.3 cores, which is within the spread. At 2.5 times the load, the room follows the garbage and no longer what is live, so nothing is saved.

## What limits the rest

At `--scale 3.3` the workers take 19 to 20 processors and the journal nodes 7, so the machine is full. That is 6.5 µs for each message in each copy, of which the workload's `mix` is over a third.
Once it is behind, the cluster also allocates 3.8 GB a second, where the load explains 2. We did not trace that.

Ten cores would need workers that are over twice as fast, unless journal nodes gain too. The workers' profile is [flat](gathered-crossings.md#what-is-left), and we found no design that gives that with three copies. [Profile-guided compilation](worker-cores.md#tried-and-dropped) is still the cheapest gain.
Replay was not changed, and is no faster.

Workers [later got their room back](room-for-garbage.md), since two of them collected at once in a burst.
