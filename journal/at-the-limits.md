# At the limits

Unless stated, each figure is one run on 32 virtual cores with `--journals 5 --replicas 5`. Cores that the host took are in brackets.

## The Go client collapsed first

**Problem.** Under `start-storm --surge-starts 5`, the client had 30,000 calls open. Each had a timer, came back to be refused again, and was repeated whenever the client moved to another node.
All waited on one channel. The process woke seconds late while the cluster had cores to spare.

| Change | Why |
|---|---|
| A caller has up to 1,024 submissions open. Each refusal allows one less, and four answers one more. The rest wait in order. | A call in line has no timer and is not repeated. Each caller has its own line, so none holds another's places. |
| Open calls hear of a move through 64 channels | Locking the one channel was 8 to 9% of the generator's profile, and `futex` 11% on 32 cores. |
| Calls follow a move only after a silence as long as answers usually take | In an overload, every node is often silent for 30 ms. |

| While the surge lasted | Starts a second | Ends | Repeats | Routes' p99, ms | The generator's lateness, ms |
|---|---|---|---|---|---|
| Six shared cores, `--scale 0.3`, three replicas: before | 1,878; 2,432; 1,961 | 2,007; 1,499; 1,250 | 4,203; 4,922; 5,663 | 2,462; 1,133; 3,352 | 1,712; 4,594; 2,073 |
| With a first form of the line | 3,032; 2,884 | 3,152; 3,126 | 3,571; 1,866 | 1,447; 414 | 737; 256 |
| And the longer silence | 2,668 | 2,944 | 1,718 | 805 | 318 |
| 32 cores, `--scale 1.25`, 6 s: the line alone (0.2) | 2,654 | 433 | 4,164 | 1,791 | 3,564 |
| All three, and 2 GB of room for the generator's garbage (0.4) | 11,270 | 12,640 | 4,098 | 183 | 202 |

The last two changes were not timed apart on 32 cores, nor apart from that room, which was not kept: it would also lower calm runs' waits, with no gain for users.
Against a modelled node, the line cuts 127,000 refusals of 15,000 jobs to under 5,000.

Serving the newest first made 3,437 and 4,222 starts on six cores. It was not kept, since a caller's first submissions would fail while its later ones succeed.

**A wrong guess.** Ends were still reported at a third of the rate of starts, and we blamed the lock that the generator's watch of jobs shared with every start. A dropped start now takes no lock and no goroutine.
The generator's lateness went from 4.4 s (6.0) to 1.9 s (1.8), but ends lagged as before.

## A surge's ends are reported late

The jobs end, and the watch is behind. A node's feed keeps 48 MiB of changes, which in a surge is a second or two. A watcher that falls out of it is served from the catalog, which it reads whole each time.
That gave 1,000 to 7,000 states a second while the surge lasted, where about 27,000 arise, so it never got back.

One cause of the first delay was the generator's. Each accepted start still took the watch's lock twice, and the watch waited 2.2 to 2.9 s for it between two samples. No start takes it now.
We also guessed that a response for each epoch is too many on a busy node, and [joined them](experiments/joined-watch-updates.patch).

| `start-storm --scale 1.25 --duration 25 --surge-starts 7` | Times that it fell out | Starts; reported ends a second | The generator's lateness, s |
|---|---|---|---|
| Before (0.4) | 3 | 9,246; 1,940 | 3.3 |
| Joined | 2 | Stopped before its report | |
| **Without the lock** | 3 | Stopped before its report | |
| Both (0.9) | 0 | Not printed | 0.3 |
| Both (1.6) | 3 | 6,864; 1,826 | 0.9 |

**So it is not fixed.** Another cause is left, perhaps a gap in the node's own feed. Joining is not in force, as one run in two shows no gain. The last two runs failed only check 5, with 7.4 and 5.2% idle. Four cores do not show the lag.

## Figures

These are of the commit that added this page, less other changes of the same hour. All passed the six checks unless stated.

| Run | Result | Target |
|---|---|---|
| `rush-hour --node-faults` (0.05) | Routes' p99 105 to 110 ms, submissions' 1.9 s, none dropped. It recovered in 0, 2 and 0 s, and once not before the next fault. | Missed |
| `one-giant --node-faults` (0.06) | 164, 94 and 90 ms by class. It recovered in 1.5 and 4 s, and twice not at all. | Missed |
| `term-start --node-faults` (0.17) | 10 ms; submissions 48 | Met |
| `start-storm --scale 1.25` (0.15) | 16 ms; submissions 43; 7.3 GB | Met |
| The same with `--duration 50 --surge-starts 7`: 35,000 due a second (1.8) | 9,094 starts and 3,208 reported ends a second, in 12.1 GB. Routes' p99 2.3 s, and 8 s to recover. Stopped in its checks, with 16% idle. | Missed: 81% of the best rate of starts |
| The same before the generator's change (6.0) | 5,943 starts a second. Check 5 failed with 19% idle, and the others passed. | |
| `corvane --duration 20 --surge-messages 10`, a surge of 12 s (0.3) | 934,000 messages finished a second, in 15.9 GB. Routes waited 38 s, and did not recover. | Missed: 86% of the best rate |
| `corvane --duration 15 --hog-starts 35000` (0.4) | Others' p99 23 to 41 ms, and no slow second afterwards | Met |
| `corvane --duration 15 --hog-messages 3000000` (0.5) | Others' p99 183 to 265 ms; recovered in 1 s | Missed, and not traced |

### The other workloads

These ran later, whole and alone, with their node faults. All passed the six checks, and dropped nothing.

| Workload | Worst class's route p99, ms | Submissions' | Its slow seconds |
|---|---|---|---|
| `fast-loops` (0.0) | 6 | 19 | |
| `skew` (0.0) | 6 | 100 | |
| `crowds` (0.0) | 7 | 21 | |
| `tiny-jobs` (0.0) | 10 | 121 | |
| `many-providers` (0.3) | 15 | 18 | |
| `failing-leaders` (0.1) | 17 | 31 | |
| `late-replies` (5.2) | 20 | 28 | |
| `short-jobs` (5.1), which has no node faults | 23 | 36 | One of 52 ms |
| `many-clients` (0.1) | 36 | 22 | 63 ms before a leader's death, and 123 as another returns |
| `split-job` (0.0) | 45 | 20 | Four, of up to 102 ms |
| `hot-service` (0.0) | **52** | 18 | The one after its first event |
| `node-faults` (0.1) | **59** | 156 | Seven, of up to 176 ms. The worst are at a slow journal node's start. |
| `big-payloads` (0.0) | **88** | 16 | A hold's release |
| `one-huge-job` (0.0) | **117** | | The outage, in which 500,000 processes are told |
| `shocks` (0.0) | **178** | 17 | A hold's release |
| `lost-zone --zones 3 --strike-zone` (0.2) | **185** | 73 | 449 ms as the zone dies, and about 700 for two seconds as it returns, with 23 to 28 cores busy |
| `heavy-work` (0.0) | **188** | 17 | None. One message of that class is 160 ms of work. |

The misses share no cause that we found. Three that had missed when three workloads shared the machine meet the target alone.
From those shared runs, which also passed the checks, come the rest: `long-windows` 5, `short-windows` 8, `idle` 9, `unreliable` 14, `big-state` 16, `telemetry` 31, `many-devices` 35, `much-state` 35 and `deep-fanout` 48.
`backlog` had 5,750 (15) and `fat-fanout` 6,740 (15), as holds were released. So 19 of 28 meet the target. `bulk` and `soak` were not run.

## What stands in the way

These parts of a workload ran for 9 s each, without the checks, and before the client's last two changes.

| Part of | Route p50, ms | The slowest second's p99 | The generator's cores |
|---|---|---|---|
| `rush-hour`: the burst alone | 7.6 | 69 | 4.1 |
| The replacement of 11,900 jobs alone | 8.1 | 703 | 3.9 |
| Both, and the leader's death | 8.4 | 333 | 3.9 |
| The same through the proxies that `isolate` needs | 18.4 | 548 | 4.9 |
| `one-giant`'s wide job: the burst alone | 25 | 132 | 2.2 |
| With a slow worker, and so through the proxies | 42 | 200 | 4.6 |

- **`rush-hour` lacks cores for a second, twice.** The steady load takes 22 with the generator. At 3 ms a job, the replacement wants 45 more for 0.8 s. The processes then got 26 to 28 in all, and a goroutine of the generator waited 70 to 170 ms to run at the p99.
  The lane's window of messages held nothing back in any sample. In one run, gateways saved messages in 20 ms while the client saw 81. Failover is not the cause.
- **`one-giant`'s burst** takes 25 cores, and a wide route visits the leader five times. Workers' goroutines then wait 5 to 7 ms at the p99, against 2. A fifth of their time is the workload's own `mix`.
- **The proxies of `--node-faults`** take one or two cores, and add 10 to 16 ms to the median. With them, `one-giant`'s calm seconds have a p99 of 39 to 55 ms, so it cannot stay recovered.
- **Results cannot be refused.** Ten times `corvane` for 12 s offers over 20 million messages more than the cluster finishes, and its 30 busy cores leave none spare. No admission can work that off in 2 s.

### Second by second

We then matched whole runs' seconds with each process's collections, and the machine's busy cores. To do without proxies, a copy of `rush-hour` pauses its leader in place of isolating it, and one of `one-giant` has no slow worker. Those two stopped before the checks.

| Route p99, ms | `rush-hour` (0.0, 0.3) | No proxies (0.3) | `one-giant` (0.0, 0.2) | No proxies (0.0) |
|---|---|---|---|---|
| The whole run | 191, 96 | 105 in the stream class | 129, 153 | 91 |
| Its median | 13, 12 | 9 | 31, 33 | 20 |
| Each replacement of most jobs | 308 and 354; 161 and 193 | 213 and 207 | | |
| The burst | | | 148, 185 | 95 |
| The worst second after a killed worker's return | | | 117, 109 | 172 |

- **`rush-hour`'s two replacements** are each over a hundredth of its routes, so they set its p99. Up to 28 cores are busy, and six nodes and the generator collect in the first of them. A vouch takes up to 98 ms and a commit 61, while the log's sync stays under 30.
  Submissions' p99 was 1.2 and 1.4 s: 11,900 jobs fall due in 0.8 s, and no second started over 7,100 where we looked.
  Its other slow seconds, of 53 to 101 ms, each had several journal nodes' collections, of 80 to 200 ms. Those come about every 2 s, which is too often for their turns.
- **`one-giant`'s burst** sets its p99, and the proxies double it. A returning worker then keeps it slow to the end, 6 s later. Its heap is still small, so it collects two or three times a second.

Nothing was changed, since no one of these would bring either within 50 ms.

## Check 5 under a surge of starts

**It fails without any overload.** `start-storm --scale 0.1 --surge-starts 5` on six cores had a route p99 of 18 ms and no refusal, and idled 12% of results. At `--scale 0.04 --surge-starts 15`, it idled 19%.
A job that ends within the notice of its next window leaves a gap that nobody can be told of in time, which costs [1% for each 10 ms](bugs/the-benchmark-misses-a-lost-window.md#short-jobs) if jobs live a second. The surge shortens lives to 0.4 s or less.
So a cluster that keeps up better idles more: the collapsed runs above idled 3 to 11%, and the others 12 to 23%. The check is unchanged, and still fails there.

Such a surge breaks the format's own rule that a device's queue is at most half a job's life. The calendar's notice, a sixteenth of the queue, rests on that rule.
`TestDevicesStayBusy`, given the surge, shows what less notice could gain for `start-storm --scale 0.1`, with an agent that hears at once:

| Idle, in %, with `--surge-starts` | 1 | 2 | 3 | 5 | 7 | 15 |
|---|---|---|---|---|---|---|
| As it is | 2.7 | 4.4 | 6.1 | 9.2 | 12.7 | 26.8 |
| No notice for bookings | 1.0 | 1.5 | 2.3 | 3.2 | 4.4 | 8.4 |
| Nor for moves | 0.9 | 1.2 | 1.7 | 2.2 | 2.9 | 5.6 |

A real agent needs notice, and in an overload far more than an epoch, so less of it would trade idle time for lost windows. A surge that kept the rule would need K times the jobs and devices, which `--scale` gives.

It also fails when the generator is starved, as that runs the agents. Three runs of `start-storm --scale 0.4` on two cores each failed only this check, with a generator that woke 4.6 to 6.8 s late.
Linux gives each session an equal share of full cores, and each node has a session, so the generator got a seventh. An earlier starved run whose report was lost probably failed this way too.

## Why `bulk`'s workers write so much

A worker keeps its jobs' state within a part of its memory, and the rest on disk. `bulk`'s 80 large jobs take turns on two devices, so once they do not all fit, most turns load 67 MB and evict as much.
At `--scale 0.05`, which is 270 MB of state, workers with 2,000 MiB wrote nothing. With 1,024 MiB each wrote 6 GB in 32 s, though it never held over 450 MB on disk. The p99 was 23 ms, and all checks passed.
The full size was not run. Its 5.4 GB are by our estimate just past what a worker of a local cluster may hold on 128 GB.

## The audit's overload

**Its stampede was no overload on 32 cores.** The rate of starts now doubles after each second in which none was refused. So it is never less than before, and outgrows any machine.

**Its memory was room for garbage.** The largest node had held 2,107 and 2,349 MiB, where it allows 2,048. The collector's trace showed that workers, which were the largest here, keep 20 to 105 MB alive, with goals of up to 1,155.
A worker [takes room](room-for-garbage.md) for eight seconds of its turnover, up to ten times what is alive and 2 GiB, unless its budget is small. The audit leaves the budget to the machine's size. Setting `node_memory_mib` to its limit made it pass, but that loosens a check that had failed, so it was taken out again. **On a large machine the scenario can still fail for memory.**

| Run | Checks | The longest stall, ms | The largest node, MiB |
|---|---|---|---|
| Four shared cores, before | `timing` failed | 1,383 | 1,882 |
| The same with that setting, and `--what-ifs 1` | All 11 passed | 834 | 889 |
| 32 idle cores, likewise | All 11 passed | 111 | 855 |

Nothing was done about the stall, so on few cores it can still pass the limit of a second.
