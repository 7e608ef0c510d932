# Measurements

The full runs behind [the manual's figures](../docs/performance.md), each with its method and its commit where that was noted. The fourth release's runs come first, and then figures that the manual used to have.
The sections from [Performance on one machine](#performance-on-one-machine) on are from between the first release (`6c412bb`) and the second. None is kept up to date.

## The fourth release

Every command had `--journals 5 --replicas 5 --json`, the file's own seed and all checks, on a virtual AMD EPYC with 32 processors that ran nothing else. Each table had a fresh machine.
The builds took turns, the older first. Values are in the order run, and no run was dropped. Times are in ms. "Stolen" is the processor time, in seconds, that the host took from a run, its start and its checks, by `/proc/stat`.

### The reference load, against the third release

| `reprise bench workloads/corvane.json` | Figure | `19a63438` | `09fbddb7` |
|---|---|---|---|
| `--duration 10` | Stolen | 26, 14, 0 | 46, 96, 47 |
| | Route p99 | 19.0, 18.6, 11.7 | 74.9, 119.6, 69.2 |
| | Linked median | 8.7, 8.0, 6.2 | 35.2, 57.8, 38.5 |
| | Longest route | 41, 45, 26 | 101, 169, 94 |
| | Cores | 14.2, 14.3, 14.6 | 16.3, 14.4, 16.1 |
| | Of which journal nodes | 6.0, 6.0, 6.4 | 9.4, 7.8, 9.0 |
| | Memory, GB | 8.0, 7.7, 8.1 | 4.0, 4.0, 5.1 |
| | Replay, times real time | 4.3, 3.6, 3.7 | 3.3, 3.4, 3.5 |
| | Journal, MB/s | 22.2, 22.1, 22.1 | 22.1, 22.0, 22.0 |
| | Frames for each message | 0.16, 0.17, 0.19 | |
| | Packets for each message | 0.11, 0.12, 0.13 | |
| | Allocations for each message | 9.2, 9.2, 10.1 | |
| `--duration 15 --node-faults` | Stolen | 31, 9, 1 | 34, 119, 29 |
| | Route p99 | 26.6, 22.7, 12.7 | 112, 235, 120 |
| | In calm seconds | 18.8, 13.4, 9.7 | 56, 92, 49 |
| | Longest route | 59, 82, 45 | 231, 340, 288 |
| | The slow node | A follower in each | A data lane's leader in each |
| | The busiest node, which was killed | Worker, worker, data lane's leader | A worker in each |
| | Cores | 14.7, 15.2, 14.4 | 16.5, 15.2, 16.7 |
| | Memory, GB | 10.0, 9.6, 8.1 | 5.8, 4.5, 5.6 |
| | Replay, times real time | 4.2, 6.1, 4.9 | 3.7, 3.6, 3.9 |
| `--duration 10 --scale 2.5` | Stolen | 232, 27, 1 | 11, 63, 24 |
| | Thousands of messages a second | 403, 750, 752 | 748, 667, 747 |
| | Route p99 | 11,062, 193, 61 | 472, 1,920, 305 |
| | Longest route | 13,327, 279, 117 | 786, 2,090, 403 |
| | Cores | 18.6, 20.6, 21.1 | 22.9, 21.2, 21.6 |
| | Memory, GB | 12.9, 11.9, 13.9 | 7.4, 7.4, 7.3 |
| | Replay, times real time | 1.1, 1.5, 1.9 | 1.4, 1.5, 1.6 |

The first run of `19a63438` at `--scale 2.5` failed the check of containment, for a lapse that "has no cause". [Earlier overloads](tuning-the-route.md#overload-loses-nothing-but-fails-a-check) gave that message too, but this one was not traced. All other runs passed.

Two things flatter the gain. The host took more from the third release in eight pairs of nine; [on a quiet host](#before-the-last-work-on-the-route) its p99 was 32 to 41. And the same seed slowed a leader there, but a follower here.

### Other loads, against the third release

| Command | Figure | `4c7e5324` | `09fbddb7` |
|---|---|---|---|
| `bench-loops --jobs 90 --duration 4` | Stolen | 1, 0, 0 | 10, 9, 0 |
| | p99 | 5.64, 4.90, 4.39 | 11.20, 10.65, 8.06 |
| | Thousands of iterations a second | 27.6, 29.2, 32.2 | 13.5, 14.6, 18.1 |
| | Cores | 6.3, 6.6, 6.1 | 7.7, 8.2, 8.4 |
| `stream.json --scale 4 --duration 10` | Stolen | 140, 17, 8 | 197, 83, 0 |
| | Millions of messages a second | 1.08, 1.25, 1.25 | 0.78, 1.14, 1.24 |
| | Route p99 | 1,721, 84, 67 | 10,115, 3,319, 113 |
| | Cores | 20.6, 20.0, 20.7 | 21.0, 21.0, 22.5 |
| | Memory, GB | 14.5, 13.5, 13.8 | 9.8, 8.6, 7.9 |
| | Replay, times real time | 1.7, 2.6, 3.1 | 1.4, 2.7, 2.6 |
| `stream.json --scale 6 --duration 10` | Stolen | 233, 0, 12 | Not run |
| | Millions of messages a second | 0.83, 1.50, 1.25 | |
| | Route p99 | 9,915, 1,978, 4,608 | |
| | Cores | 20.9, 26.1, 27.0 | |
| | Memory, GB | 16.8, 18.1, 20.3 | |
| `corvane.json --workers 395 --node-faults --duration 15` | Stolen | 159, 1, 12 | Not run |
| | Route p99 | 194.7, 20.3, 28.8 | |
| | Longest route | 220, 63, 76 | |
| | The busiest node, which was killed | Worker, then twice the data lane's leader | |
| | Cores | 15.8, 16.9, 16.9 | |
| | Memory, GB | 24.4, 24.2, 24.1 | |
| `corvane.json --scale 0.1 --round-trip 40ms --lanes 1 --duration 5` | Stolen | 17, 0, 1 | Not run |
| | Unlinked median | 87, 84, 84 | |
| | Linked median | 173, 168, 168 | |
| The same with `--scale 0.5 --lanes 4` | Stolen | 92, 1, 1 | Not run |
| | Unlinked median | 101, 86, 87 | |
| | Linked median | 255, 217, 217 | |

The last row stands for the route across lanes, although it also counts the calls that stay in one.
Three runs failed a check. The first of `09fbddb7` at `--scale 4` and the third at `--scale 6` failed containment, with the message above, and the former also missed a reply.
The first at `--scale 6` lost 7.3% of its results to idle time, where 5% is allowed.

### The reference load, against the baseline

The baseline had `--replay-workers 16`. All runs passed all checks.

| `reprise bench workloads/corvane.json` | Figure | `03c025ff` | `7741ad2` |
|---|---|---|---|
| `--duration 10` | Stolen | 0, 25, 0 | 1, 118, 53 |
| | Route p99 | 25.6, 34.1, 11.2 | 95, 224, 137 |
| | Linked median | 6.2, 7.5, 5.8 | 18.1, 72.7, 29.4 |
| | Longest route | 90, 57, 30 | 286, 553, 273 |
| | Cores | 14.7, 13.5, 13.9 | 17.7, 14.4, 15.5 |
| | Memory, GB | 8.3, 7.4, 8.1 | 4.0, 3.9, 3.9 |
| | Replay, times real time | 3.8, 4.2, 4.3 | 1.7, 1.7, 1.7 |
| `--duration 15 --node-faults` | Stolen | 1, 47, 1 | 2, 302, 115 |
| | Route p99 | 16.7, 30.3, 24.3 | 281, 4,214, 808 |
| | Longest route | 49, 67, 75 | 449, 4,273, 837 |
| | Cores | 15.2, 14.1, 14.7 | 17.1, 15.1, 16.7 |
| | Memory, GB | 9.8, 10.0, 10.7 | 4.7, 6.4, 5.6 |
| | Replay, times real time | 4.8, 6.1, 5.5 | 1.5, 1.4, 1.1 |

The host does not explain the first run's 25.6. Its slow routes fell in seconds without an event, and were not traced. The busiest node was a worker in every run with faults.

### The reference load at full length

`03c025ff` ran all 120 s once with `--node-faults`, with 6 s stolen, and passed all checks. The route p99 was 17.4, and 13.4 in calm seconds. The longest route took 103.
It used 14.8 cores and 9.4 GB, and replayed at 7.4 times real time. The p99 was 12 beside a slow follower, 52 while the data lane's leader was dead, and 15 while the control lane's was.

`bab6a81e` ran it once without faults, while its processors waited 7 s for the host, and passed all checks. The route p99 was 12.7, and the longest route took 102. Two seconds without a burst or an outage had p99s of 54 and 92, which were not traced.
It used 15.7 cores and 10.1 GB, and replayed at 11.1 times real time. No older build ran at full length in turn with these.

### After the last change to the collector

Since `6271ad58`, a journal node gets its room for garbage only while its log is busy. All runs passed all checks.

| `reprise bench workloads/corvane.json` | Figure | `bab6a81e` | `19a63438` |
|---|---|---|---|
| `--duration 10` | Stolen | 29, 27, 1 | 1, 2, 4 |
| | Route p99 | 30.9, 17.9, 11.9 | 23.4, 12.7, 13.0 |
| | Linked median | 9.5, 9.0, 6.4 | 6.7, 6.4, 6.8 |
| | Longest route | 62, 35, 33 | 59, 35, 32 |
| | Cores | 13.9, 14.2, 14.6 | 16.3, 14.8, 15.1 |
| | Memory, GB | 7.8, 8.0, 7.8 | 8.9, 7.9, 8.2 |
| | Replay, times real time | 4.2, 4.0, 4.5 | 3.2, 4.3, 4.4 |
| `--duration 15 --node-faults` | Stolen | 6, 6, 3 | 1, 9, 2 |
| | Route p99 | 23.2, 24.3, 19.6 | 15.1, 22.0, 13.5 |
| | Longest route | 74, 97, 61 | 52, 75, 55 |
| | The busiest node, which was killed | A worker in each | Data lane's leader, worker, data lane's leader |
| | Cores | 15.5, 15.4, 15.1 | 14.2, 15.3, 14.8 |
| | Memory, GB | 10.3, 10.0, 11.0 | 8.4, 10.1, 8.4 |
| | Replay, times real time | 4.1, 6.4, 4.9 | 4.7, 6.5, 4.8 |

The later build's medians are higher, but its runs had the busier host, or the worse victim. Like runs agree: 11.9 against 12.7 to 23.4 on a quiet host, and 20 to 24 against 22 with a worker killed.
So these runs show no cost, and are too few to rule out a small one. When a worker is killed, the worst second is the one after it returns, with a p99 of 47 to 75.

## Figures that left the manual

These are of the second release (`ed40cd2`), unless they name another build. "One machine" is the kind above.

### Before the last work on the route

Each cell has three runs of 2db4c1f6, made in turn with the third release (09fbddb7) on a quiet host. All passed their checks. The closed loops are of 80a30aa2.
A host that takes processors away [multiplies these waits](tuning-the-route.md#on-a-very-busy-host).

| | `2db4c1f6` | The third release |
|---|---|---|
| `corvane`'s route p99, ms | 14, 16, 15 | 38, 32, 41 |
| The same with node faults | 32, 23, 65 | 104, 144, 130 |
| The longest route with node faults, ms | 89, 79, 99 | 221, 269, 228 |
| Cores | 14.0, 14.3, 14.2 | 18.9, 18.2, 18.1 |
| Replay of the grid, times real time | 4.4, 4.2, 4.3 | 3.2, 4.1, 3.7 |
| Route p99 at `--scale 2.5`, ms | 110, 160, 152 | 238, 235, 164 |
| p99 of 90 closed loops, ms | 5.0, 5.2, 5.1 | 8.7, 8.6, 8.6 |

### Faults on real links

This is the second release on `corvane` without its events, on 10 journal nodes and 4 workers, with one lane and `--outside-faults`. It is one run, whose checks were not left to finish.

| Condition | Route p99 in its first second, ms | In later seconds |
|---|---|---|
| Calm | | 22 to 41 |
| 5, 20 or 200 ms added to what the leader sends | 94; 224; 161 | 34 to 50; 34 to 73; 38 to 63 |
| 20 or 200 ms added at a worker | 66; 32 | 26 to 36; 31 to 46, and 158 as it ends |
| 2% loss at the leader | 54 | 29 to 48 |
| The leader's disk does 100 operations a second | 139 | 91 to 290, until the lead moves after 4 s |
| A worker is cut off for 5 s | 65 | 45 to 54, and 222 as it returns |
| The leader loses power | 257 | 35 to 58, and 80 as it returns |

### Through faults

The longest wait of a route in `reprise audit`, at about 600 inputs a second, on one busy machine and on separate ones of 8 cores. The aim is 1 s for a
node's fault, and 200 ms beside a hostile job. "Overloaded" means three to five runnable threads for each core. Losses of power and packets were measured on the separate machines, with earlier builds.

| Fault | Longest wait |
|---|---|
| A journal node is killed, paused, cut off, slowed, wiped, damaged or full | 403 ms; 5.5 s for a damaged node's restart on an overloaded machine |
| One machine loses power | 250 ms; 787 on crowded machines |
| A leader loses 20% of its packets | 820 ms; 1.3 s on crowded machines |
| A leader is cut off from the agents | 511 ms; 643 on a busier machine |
| A node fails while nodes or lanes are being changed | 204 ms; 416 on a busier machine |
| Every node is killed for 1.5 s | 2.6 s; 3.5 on a busier machine |
| Every machine loses power for 2 s | 3.3 s; 4.8 on crowded machines |
| An outage revokes 3,200 windows | 24 ms; 1.3 s on an overloaded machine |
| A hostile program, or a flood of messages | 89 ms; 325 on four cores, which it saturates (244 for the second release, one run each); 1.4 s on an overloaded machine |

### Operations, history and programs

These ran on one machine that was busy with other work, so take them as upper bounds.

These are medians of five on a busy machine, from `GOMAXPROCS=6 go test ./internal/lab/bench/operations -bench . -benchtime 5x -v`:

| Operation, in ms | 10 live jobs | 20,000 live jobs |
|---|---|---|
| Submit a trivial job, and get its result | 20 | 20 |
| A job's status; a list of 100 | 2; 22 | 2; 19 |
| Read 1,000 telemetry records; read 5 million | 5 | 424 |
| Restart a worker; restart every node | 166; 835 | 637; 4,160 |
| Refill a journal node's empty disk with 1 MB; with 900 MB | 811 | 4,700 |

| Operation | Figure | Method |
|---|---|---|
| Replay an archived job that calls a service; read its log | 51 to 87 ms; 87 to 240 ms | Six jobs from 30 s of `corvane`, with no cache |
| Replay a job of a month that woke each hour; each minute | 0.1 s; 1.9 to 2.2 s | `go test -run XXX -bench Month -benchtime 1x ./internal/history/keeper` |
| Replay three days of the latter from an archive in a folder | 0.5 to 0.8 s | The same, with `-bench ThreeArchived`, on a busy machine |
| `why`; `inspect`; `why --tag` | Up to 0.6 s; 0.6 s; 0.7 s | A job that took 10 million messages, at 250,000 a second |
| The same | Up to 4 s; 7.4 s; 3.7 s | At a million a second, which is more than the job can run |
| Python: a reply; a circuit in a session; `backend.run` outside one | 9 ms; 12 ms; 96 ms | `python bench/timings.py` in `python/` |
| 2,000 closed loops of command and result | 76,000 to 83,000 iterations/s; p99 58 to 67 ms | `reprise bench-loops --duration 6` |
| The web page's views, under `corvane` | 50 to 250 ms; 660 for its widest job | Headless Chromium, median of three |
| One message on a worker | 2 to 4.4 µs | `GOGC=200 go test ./internal/lab/bench/traffic -run '^$' -bench Fleet -cpu 1` |
| Eighteen programs' time, as a share of CPython 3.11's | 0.27 to 2.1; twelve were faster in each of three runs | `GOGC=500 go test ./internal/core/vm -run '^$' -bench CPython -benchtime 1x -cpu 4` |

### Bursts of submissions

An outage ends thousands of jobs, and all are submitted again at once. The aim is a p99 of 100 ms, and is missed. These ran on one machine
that other work overloaded, without the benchmark's checks. The `corvane` rows keep its jobs, devices and outage, with few messages.

| Workload | Jobs that end at once | Submit p99 of each run, ms |
|---|---|---|
| `tiny-jobs` | 3,000 | 164, 279 |
| `corvane` ×10 | 6,400 | 332, 379, 864 |
| `corvane` ×20 | 13,000 | 657 |

At ×33 the grid takes 2 ms to decide an ordinary epoch, and 84 to 112 ms for an outage's: `go test ./internal/core/grid -run - -bench 'Epoch|Outage'`.

### Beside other users

| Beside | A light job's route p99 | Method, on one machine |
|---|---|---|
| Busy jobs that want twice the cores | 7 to 9 ms, and up to 60 while they start; cancelling one takes up to 0.2 s | `go test ./internal/lab/bench/neighbours -run - -bench Busy -timeout 0 -binary FILE -for 7s`, three runs |
| A flood of reads or connections | 8 to 28 ms | 40,000 live jobs on eight cores of a busy machine, one or two runs of 4 s for each kind |
| A flood of submissions or messages | 56 to 360 ms | The same |
| 5.4 GB of state, and 105 MB/s of results | 20 ms | `reprise bench workloads/other/bulk.json --duration 25 --lanes 1`, one run |

In an hour beside busy jobs on two cores of an overloaded machine, the p99 was 138 ms for a route, and under 0.4 s for logs, replays and cancellations. While other work took
half of those cores and stalled the disk, a route took up to 2.4 s, and two cancellations over 10 s.

## Performance on one machine

### Method

An AMD EPYC virtual machine with 32 processors, 125 GiB and ext4, Go 1.26.8, holds the generator, the devices, the journal nodes and three workers.
Settings are the defaults: fsync, TLS, two copies, hashing and stored telemetry. Each command ran three times with different seeds. No run was dropped, and all passed all six checks.

"Stolen" is processor time that the host gave to other tenants during a run and its checks. **It was large in many runs**, and lengthens waits, so read each column with it.

### Load

Commit `5c9c30a`, three journal nodes, seeds 71401 to 71403. Values are in the order run. Only the first run of each command had a quiet host.

| `reprise bench workloads/…` | `corvane.json --duration 60` | `stream.json --scale 4 --duration 12` | `corvane.json --scale 4 --duration 12` |
|---|---|---|---|
| Stolen, s | 2, 214, 1,126 | 4, 643, 522 | 2, 942, 779 |
| Messages/s | 302,000, 301,000, 298,000 | 1.25M, 1.05M, 0.84M | 1.04M, 0.41M, 0.38M |
| Route p99, worst class, ms | 13.8, 31.5, 1,290 | 59, 3,853, 6,999 | 7,356, 25,265, 28,187 |
| Route p50, worst class, ms | 8.3, 8.7, 85 | 11, 1,845, 1,383 | 3,702, 21,762, 24,039 |
| Missing replies | 0, 0, 0 | 0, 35, 726 | 0, 201, 2,908 |
| System cores | 11.2, 11.1, 10.7 | 21.2, 18.1, 17.9 | 27.5, 15.0, 19.3 |
| Of which journal nodes | 5.4, 5.2, 4.7 | 9.6, 7.7, 8.8 | 9.2, 7.8, 8.9 |
| Peak memory, GB | 3.3, 3.2, 3.6 | 6.1, 8.5, 7.6 | 10.0, 9.6, 11.0 |
| Devices idle, % | 0.15, 0.14, 0.09 | 0.18, 1.8, 3.7 | 0.38, 4.7, 4.6 |
| Telemetry lag, s | 0.18, 0.17, 0.55 | 0.07, 1.1, 3.5 | 1.0, 13, 16 |
| Replay of the grid, times real time | 7.6, 4.7, 3.4 | 2.1, 0.9, 1.0 | 1.4, 0.5, 0.6 |
| Replay of one job, ms | 43, 60, 86 | 85, 25, 113 | 99, 12,313, 3,935 |
| Messages stamped, % | 8.4, 8.5, 8.4 | 0, 0, 0 | 25, 26, 26 |
| One replica appends, MB/s | 22.0, 21.9, 21.5 | 90, 79, 73 | 105, 55, 57 |

At ×1, the p99 outside an outage's scope was 14, 18 and 279 ms. The journal grows by 1.9 TB a day, of which 0.4 TB can be derived again.

### Node faults

Commit `945caf4`, `reprise bench workloads/corvane.json --duration 40 --node-faults --journals 5 --replicas 5`. One node is slowed by 200 ms, then the busiest is killed, then the control lane's leader.
Each fault has the worst class's p99 while it lasts, and in brackets from 1 s after it begins. Times are in ms.

| Seed | Stolen, s | Route p99 | Calm p99 | Longest stall | Slow node | Busiest killed | Control leader killed |
|---|---|---|---|---|---|---|---|
| 71301 | 39 | 143 | 29 | 298 | Leader: 233 (39) | Worker: 146 (51) | 30 (26) |
| 71302 | 33 | 20.6 | 17.4 | 130 | Worker: 21 (18) | Leader: 87 (14) | 18 (17) |
| 71303 | 3 | 15.9 | 14.7 | 118 | Worker: 16 (14) | Leader: 73 (13) | 16 (14) |

### One busy service

Commit `857bf10`, `reprise bench workloads/other/hot-service.json --journals 5 --replicas 5`, seeds 71301 to 71303.
It carried 41,000 messages/s on 5.6 to 5.9 cores, with a route p99 of 54, 29 and 49 ms and a p50 of 7 to 8 ms. Stolen time was 4, 0 and 9 s.

### Closed loops

[`reprise bench-loops`](../workloads/README.md#closed-loops) `--duration 6 --cluster DIR`, with 2,000 jobs and a new seed each time, on a new cluster from that build's `reprise up`: three journal nodes, three workers, one lane.
The builds took turns, and no run was dropped or had a wrong job. "Now" is `80c1154` with [the agent's list of active devices](closed-loops.md); the release's cluster had agents from just before that change.
**Other work kept the machine's load average at 170 to 195**, and the runs are too short to include a checkpoint. The two builds' ranges overlap in every column, so these runs establish no gain.

| `--device-time` | Build | Iterations/s | p50, ms | p99, ms | System cores | Agents' cores |
|---|---|---|---|---|---|---|
| 0 (saturated) | `6c412bb` | 62,800, 66,100, 78,300 | 29, 28, 24 | 77, 72, 60 | 7.9, 6.5, 7.2 | 1.2, 1.1, 1.3 |
| | Now | 82,900, 76,600, 76,400 | 22, 24, 25 | 67, 63, 58 | 6.9, 7.1, 7.1 | 0.9, 1.1, 1.2 |
| 100 ms | `6c412bb` | 17,500, 18,200, 16,600 | 12, 9, 13 | 61, 21, 156 | 4.0, 4.4, 3.6 | 1.2, 1.6, 1.3 |
| | Now | 18,500, 18,800, 15,000 | 8, 6, 30 | 19, 15, 110 | 4.5, 4.8, 3.0 | 1.0, 1.3, 0.6 |

With commands of 100 ms, a cluster that took no time would reach 20,000.

### Targets

| Load | Target | Verdict |
|---|---|---|
| `corvane` | Route p99 ≤ 20 ms in every class | Met on the quiet host, missed in the two other runs |
| | p99 ≤ 50 ms outside an outage's scope | Met in two runs of three |
| | ≤ 6 GB, devices idle ≤ 2%, telemetry lag ≤ 1 s, replay of a job ≤ 1 s | Met |
| | ≤ 8 system cores | Missed by three |
| | Replay of the grid ≥ 10× real time | Missed |
| `stream` ×4 | Route p99 ≤ 50 ms | Missed, narrowly on the quiet host |
| `corvane` ×4 | Route p99 ≤ 50 ms | Missed: the cluster falls behind |
| Node faults | Longest stall ≤ 150 ms | Met in two runs of three |
| `hot-service` | Route p99 ≤ 50 ms | Met in two runs of three |

### Causes of the misses

- **`corvane` ×4 does not fit this machine.** The system and the generator take over 30 of its 32 processors, and the `wide` job falls furthest behind: the other classes had a p99 of 395 to 938 ms in the quiet run.
  More jobs are split at that scale, which triples the stamped share. The first release [did better here](baseline.md#against-the-first-release).
- **When the host also took processors away, some replies never reached the benchmark** at ×4, although every check passed. The cause has not been traced.
  Replies are [pushed, not stored](../docs/api.md#messages-and-replies): a node stops pushing to a listener that it has not heard from for 5 s, and the benchmark stops listening half a second after the last job ends.
- The stall of 298 ms came as a lane's leader was slowed. In that run a killed worker also held the p99 at 108 to 173 ms for three seconds.
  [Earlier runs](baseline.md#against-the-first-release) on a more contended host stalled for seconds after such a kill.
- At ×1, nearly half of the cores go to [commits](commit-path.md), whose cost follows the number of packets, syncs and wake-ups.
  Slower paces save cores and lengthen routes, so the targets of 8 cores and 20 ms pull against each other.
- A whole-grid replay runs in parallel only between [checkpoints](../docs/architecture.md#what-is-stored) and across cells, so short runs replay more slowly than long ones.

## Performance on separate machines

With five replicas, Corvane's load has a route p99 under 20 ms in calm, and stays within 50 ms while nodes are slowed, cut off and lose power.
Ten times the load, 3M messages/s, is carried with every check passing, but far from 50 ms. Twenty times is more than these machines carry steadily.
[The benchmark's page](../workloads/README.md) defines the figures. [journal/scale.md](scale.md) has the earlier attempts, among them 400 nodes and three replicas.

### Method

Virtual machines with 4 GiB for each core, and one node on each: journal nodes have 6 cores, workers 7 and the generator 8. Their traffic passes through a user-space tunnel, whose
processor time is not in the figures. A round trip takes about 3 ms. A link carries about 250 MB/s, and stalls for 100 to 200 ms now and then, more often as it fills.
The machines differ in speed by up to a factor of two, and the same run on another set can give twice the waits. Each machine had 12 GiB of its memory touched beforehand.

Runs are of commit `feecead`, with researchers' tokens and the default safety: fsync, TLS, two copies, hashing, and telemetry stored (`telemetry_mib = 1024`). Each was made once.

```sh
reprise init --dir grid --lanes 15 --workers 23 --replicas 5 JOURNAL_HOST...
reprise node NAME --cluster grid/reprise.toml --listen 0.0.0.0      # on each node
reprise bench-site GENERATOR:7410 --cluster grid                    # on each site
reprise bench workloads/corvane.json --cluster grid --scale 10 --sites 6 --duration 60 --seed N --json
```

### Corvane's load, with faults

`corvane.json` with only its readers among the events, for 80 s, on one lane, 10 journal nodes and 4 workers, with `--outside-faults`. It carried 301,500 messages/s on 14.6 cores, and
passed all six checks. Over the whole run the worst class's p99 was 47 ms, and the longest stall 147 ms. A linked route's median was 14 ms, and any other's 7.

| Condition | Route p99 in its first second, ms | In each later second |
|---|---|---|
| Calm, before any fault | | 16 to 19 |
| 20 ms added to what the data lane's leader sends | 120 | 20 to 29 |
| 20 ms added to what a worker sends | 29 | 22 to 32 |
| 2% loss at that leader | 33 | 21 to 57 |
| A worker cut off for 5 s | 19 | 23 to 60, and 103 as it returns |
| Power loss at that leader | 120 | 21 to 23, and 54 as it returns |

An earlier run of such faults, whose leader was on a machine that stalled, had a p99 of 203 ms and a longest stall of 830.
With 20 ms between all machines, a device's result is answered in 2.1 to 2.3 round trips, and in 4.7 to 5.1 if its job calls a service ([method](running-ahead.md#between-sites)).

### Ten times the load

`corvane.json` on 15 lanes, 48 journal nodes, 23 workers and 6 sites. Waits are p50 and p99, in ms.

| Length | Messages/s | Unlinked (`stream`) | Linked (`loop`) | Split (`wide`) | Longest stall | Submit p99 | Cores | Checks |
|---|---|---|---|---|---|---|---|---|
| 20 s | 2,982,000 | 11, 56 | 34, 354 | 47, 919 | 1,445 | 930 to 1,290 | 118 | Passed, in 121 s |
| 60 s | 3,026,000 offered | 12, 71 | 36, 215 | 58, 383 | 945 | 680 to 1,300 | 127 | Stopped before they had finished |

**These tails are worse than the first release's**, which had 32, 73 and 94 ms for 60 s on the same machines. One replica of every lane appends 279 MB/s.
The whole grid replayed at 0.6 times real time on the 42 cores of the sites.

At ×20 on 23 lanes, waits grew to between 2 and 60 s in [every trial](scale.md#with-a-copy-that-runs-ahead).

### Work for each node

```sh
go test ./internal/lab/sim -run UpToAThousand -v
```

The simulation grows lanes, journal nodes, workers and jobs together. It counts the messages that the busiest node of each kind sends and receives in a second.

| Cluster | Worker | Journal node with three data lanes | Control replica |
|---|---|---|---|
| 256 workers, 8 lanes | 236 | 10,305 | 9,556 |
| 1,024 workers, 32 lanes | 262 | 10,583 | 13,126 |

The control replicas' work does grow: by about 150 messages a second for each lane of 32 workers, for its markers, reports and roster. They also run the grid, whose work follows the bookings and jobs of the whole cluster.
The simulation has no agents or gateways. An agent keeps a connection to every journal node, and a worker to the leader of every lane that its cells send to.

### The next bottleneck

1. **A leader's link.** With five replicas it sends its lane's bytes five times, so keep a lane under about 20 MB/s. More lanes mean more packets, since each leader hears from every worker and agent.
2. **Moves of a lead.** A link that stalls makes its leader look slow, and under heavy load each move delays routes by hundreds of milliseconds. A split job's route meets every lane.
3. **The grid** is one thread, which an outage keeps busy with the windows of the jobs that end and of those that replace them. At ×20 a burst saturates it, and gateways that find it late then add to its work.
4. **Hops.** Each lane that a route passes costs a wait for the next offer, and a call to another lane waits for a commit at each end.

## How long operations take

```sh
GOMAXPROCS=6 go test ./internal/lab/bench/operations -bench . -benchtime 5x -v    # about 4 minutes, and 3 GB of disk
```

The benchmark runs three journal nodes and three workers in one process, with real TLS, sockets and fsync, and uses only the public
API. The figures are from one run on a 32-core AMD EPYC virtual machine that was busy with other work (load average about 57),
so take them as upper bounds. The cluster carries no messages meanwhile.

| | Small | Large |
|---|---|---|
| Live jobs, each with 8 KiB of state | 10 | 20,000 |
| Telemetry records of one job | 1,000 | 5,000,000 |
| Lines of a new program | 10 | 20,000 |
| Log of one journal node, at the end | 1 MB | 900 MB |

Times are the median and, in brackets, the longest of five, in milliseconds.

| Operation | Until | Small | Large |
|---|---|---|---|
| Submit | the job is admitted | 10 (13) | 11 (11) |
| Submit and wait | a trivial job has its result | 20 (21) | 20 (20) |
| Submit a new program | it is compiled and admitted | 10 (12) | 161 (195) |
| Submit all the live jobs, 256 at a time | the last is admitted; one run | 10 | 3,130 |
| Status of a job | | 2 (3) | 2 (3) |
| List 100 jobs | | 22 (26) | 19 (26) |
| Status of the cluster and its nodes | | 2 (2) | 2 (3) |
| Log of a quiet job | the last record is decoded | 3 (3) | 5 (8) |
| Last 10 epochs of the telemetry | the same | 4 (10) | 6 (6) |
| All the telemetry | the same | 5 (5) | 424 (672) |
| All the telemetry, with every cache wiped | the same | 9 (11) | 312 (604) |
| Restart a worker | a new job has run, and its epoch is verified | 166 (178) | 637 (853) |
| Restart every node | the same | 835 (842) | 4,160 (5,300) |
| Restart a journal node | the cluster reports it ready, with each replica current | 810 (812) | 813 (816) |
| Start a journal node on an empty disk | the same | 811 (811) | 4,700 (7,860) |

- A checkpoint is slow on purpose. Each shard sends 2 MiB a second, or all that has changed in 15 s if that is faster, so that the disks
  stay free for inputs. Jobs keep running.
- This job is so cheap that deriving its records beats fetching them. One that computes more, or has a long way from its last
  checkpoint, is slower without the cache.
- Restarts here follow a checkpoint. Under load, a worker also runs again what came since.

### The grid at large scales

```sh
go test ./internal/core/grid -run '^$' -bench 'Epoch|Outage|Replacements' -benchtime 5x
```

These are milliseconds of one thread's processor time, on nine free cores of the same machine. Markers wait for the
first figure. The second is the work that follows them, which only the next seal can wait for.

| Seal | ×10: 33,000 jobs, 900 devices | ×15 |
|---|---|---|
| Ordinary (with `-bench 'kEpoch' -benchtime 2000x`) | 0.9 + 0.1 | 1.4 + 0.1 |
| One provider of six goes down | 53 + 10 | 94 + 18 |
| 256 jobs end, are replaced and book six windows each | 12 + 1.4 | 12 + 1.4 |

Saving the grid at ×10 (20 MB) holds up markers for 47 ms on nine cores, once for each checkpoint.
A job's start takes about 100 bytes of a data lane, plus its spec. A program that several jobs share goes to each shard once between two checkpoints.

### Beside busy jobs

A light job takes 200 messages a second while three owners run busy jobs that want twice the machine's cores. About twice a second one of those is
cancelled and replaced, and a stranger runs a trivial job and checks its logs and replay. The seed is fresh for each run.

    go build -o /tmp/reprise ./cmd/reprise
    go test ./internal/lab/bench/neighbours -run - -bench . -timeout 0 -binary /tmp/reprise -for 55s

Three runs of each, in turn, on an otherwise idle virtual machine of 32 cores (AMD EPYC), with 128 busy jobs that all start at once. Times are in milliseconds, and ranges cover the runs.
The host took processor time away in two runs of each.

| | First release | Now |
|---|---|---|
| The light job's route, p99 | 17 to 40 | 9 to 14; up to 21 in the first 5 s |
| Logs; replay, longest | over 10,000, where the benchmark gives up | 385 to 420; 274 to 385 |
| Cancelling a busy job, median; longest | over 10,000 | 19 to 22; 669 to 1,607 |
| Lag of the epoch hash, median; longest | it never moves again | 240 to 440; 5,400 to 10,600 |
| Cores used, and the owners' shares of fuel | 25 to 28 | 21 to 23; within 17% of each other |

The longest lags and cancellations fall in the busy jobs' start, whose fuel is owed before any ceiling arrives. The aim of 1 s for a cancellation is missed there.

One run of an hour had 16 busy jobs on 4 cores that it shared with heavy other work. Its p99s were 26 ms for a route, 369 for logs, 296 for a replay and 168 for a cancellation, and every
answer was right. But the longest route took 7.6 s, the longest logs 2.1 s and a cancellation over 10 s, and the hash once lagged 28 s. The cause of those was not found.

### Messages through the API

    taskset -c 0-7 reprise up --dir D --detach
    REPRISE_CONFIG=D/client.json taskset -c 0-7 go run ./client/bench

The cluster and one researcher's client share eight cores of an otherwise idle AMD EPYC. These are thousands of messages a second,
the lowest and highest of three 5 s runs that alternated with the first release. Every reply and every job's total is checked.

| Way | First release | Now |
|---|---|---|
| Plain HTTP, one message a call, 256 callers | 19–23 | 19–24 |
| The same, each call returning its reply (two runs) | | 19–20 |
| Plain HTTP, 100 messages a call | 252–326 | 272–300 |
| Go, 256 callers who each wait for `Send` | 39–46 | 63–67 |
| Go, 2,048 such callers | 155–176 | 197–218 |
| Go, 4,096 messages waiting for replies (now: two runs) | 157–187 | 208–234 |

### Beside a flood

A cluster on eight such cores has 40,000 live jobs. One researcher floods it for 4 s from other cores, while another sends 100 messages a second to 16 jobs.
These are the bystander's p99 from message to reply, in milliseconds: the lowest and highest of three runs.

| Flood | First release | Now |
|---|---|---|
| 512 callers of `ListJobs`, 10,000 a page | 706–1,863 | 42–77 |
| 512 callers of `GetJob`, for a result of 4 MB | 1,328–3,064 | 7–18 |
| 512 callers of `ListReservations` | 1,071–1,833 | 6–17 |
| 128 readers of a log | 46–161, and once no report | 4–29 |
| 64 replays | 52–73 | 11–13 |
| 8,192 connections | No report in time | 36–142 |
| 30,000 submissions, 4,096 at once | 50–59 | 46–53 |

A flood of messages has been timed only on a busy machine. At 270,000 to 830,000 a second, it gave the bystander a p99 of 45 to 172 ms, and once 1.8 s.

### Beside bulk data

Light jobs share one lane with 5.4 GB of state, of which little changes, and 105 MB/s of results of 1 MiB. All nodes run on one idle 32-core AMD EPYC virtual machine, with one disk.

    reprise bench workloads/other/bulk.json --duration 30 --lanes 1 --dir D

| | Light jobs' median | p99 | Longest | Written by each replica |
|---|---|---|---|---|
| One run, with all six checks passed | 4.5 ms | 18 ms | 25 ms | 3.1 GB of log, and 1.4 GB of packs |

The jobs begin with equal state, which each shard stores once. Light jobs do wait once large results have outrun the disk by 128 MiB at their agent.

### Memory under job churn

```sh
reprise up --dir D --archive archive --checkpoint-every 10s --detach
## add keep_local = "1m" and telemetry_mib = 128 to D/reprise.toml, then run `down` and `up` again
reprise bench workloads/other/soak.json --cluster D
```

In 30 minutes on an overloaded machine this ran 54,440 jobs, with 47 device faults, readers and 100 replays, and passed all six checks.
Resident memory is `RssAnon` in MB, read every 20 s and averaged, for the largest node. The heap is the median over the journal nodes of what a profile
shows in use, late in each period; SIGUSR1 makes a node write one.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| Worker, resident | 56 | 60 | 61 | 61 | 62 | 64 |
| Journal node, resident | 315 | 406 | 421 | 426 | 423 | 428 |
| Journal node, heap | 146 | 150 | 170 | 156 | 157 | 164 |

A journal node's caches fill within ten minutes. After that its resident memory moved by 2%, and by 4% in a
[second run](memory-limits.md#memory-over-half-an-hour). No longer run has been made. Allow a journal node three times its heap.

## Performance of the parts

This page times single components and clients. The machine was a 32-core AMD EPYC virtual machine with a load average
of 30 or more from other work, so an idle one should do better.

### One lane

Three nodes in one process on 4 cores, with TLS over loopback and one ext4 disk. Each range is over four runs of
`GOMAXPROCS=4 go test ./internal/journal/replica -run '^$' -bench .`

| Measure | Result |
|---|---|
| Commit of one 1 KiB entry | median 0.8 to 0.9 ms; p99 1.4 to 4.4 ms |
| 256 KiB entries, four in flight | 156 to 313 MB/s, at 3.3 to 4.2 CPU seconds per GB and node |
| Five idle lanes, two entries a second each | 1.3 to 2.9% of a core per node |

Time from the fault to a new leader that takes entries, in simulated time, over 20 seeds with 3 and 5 replicas
(`go test ./internal/journal/replica -run ReplacedInTime -v`):

| The leader | An entry every 5 ms: median, longest | Every 60 ms: median, longest |
|---|---|---|
| crashes, pauses or is cut off | 166, 180 ms | 173, 178 ms |
| sends everything 200 ms late | 165, 175 ms | 173, 178 ms |
| sends everything 80 ms late | 348, 354 ms | 342, 364 ms |
| takes 400 ms for a sync | 162, 165 ms | 205, 227 ms |
| has a full disk | 146, 210 ms | 148, 168 ms |

Those faults come a second after an election. Once the lane has been calm for 5 s, the first two take 71 ms, and at most 75
(`-run Punctual`). Smaller faults, with 5 replicas 2 ms apart on machines that jitter and stall (`-run Slower -speed-seeds 30`):

| The leader | Median, longest |
|---|---|
| sends everything 5 ms late | 285, 303 ms |
| sends everything 20 ms late | 329, 339 ms; with 20 ms between all replicas, 409, 415 ms |
| takes 10 ms for a sync | 356, 382 ms |

### One message

Processor time for a delivered message in one copy, with hashing and collection, among all the processes of a workload in one shard.
Each range is over three runs of `GOGC=200 go test ./internal/lab/bench/traffic -run '^$' -bench Fleet -cpu 1`, at a load average of 80 to 100.

| Workload | Time | Fuel | Allocated |
|---|---|---|---|
| corvane | 3.5 to 4.4 µs | 2,478 | 119 bytes |
| corvane with one `mix` round | 2.5 to 3.3 µs | 917 | 119 bytes |
| stream with one `mix` round | 2.0 to 2.6 µs | 793 | 88 bytes |

The first row was measured while long `mix` calls of different cells overlapped, and is slower now. A round of `mix` takes about 4 ns. A simple instruction takes 1.7 ns on an idle core, and a call of a builtin about 12.

### Programs

Processor time as a share of CPython 3.11's, for the same source, with the collector's threads included. Each is the median and range of seven runs of
`GOGC=500 go test ./internal/core/vm -run '^$' -bench CPython -benchtime 1x -cpu 4`, at a load average of about 40. A worker with a small heap collects at that pace.
The load makes these rough: nine more runs gave medians of 1.44 for `records`, and 1.22 for `calls`.

| Program | Share |
|---|---|
| `arithmetic` | 0.34 (0.23 to 0.42) |
| `shot_counts` | 0.54 (0.32 to 0.58) |
| `int_keys` | 0.77 (0.40 to 2.18) |
| `circuit_text` | 0.80 (0.61 to 1.17) |
| `ranking` | 0.80 (0.62 to 1.26) |
| `records` | 0.86 (0.64 to 2.03) |
| `slicing` | 0.92 (0.48 to 1.47) |
| `parsing` | 1.50 (0.77 to 2.06) |
| `calls` | 1.66 (1.12 to 2.25) |
| `grouping` | 1.75 (1.18 to 2.49) |

### History and logs

The run is `reprise bench workloads/corvane.json --scale 0.25 --duration 20`.

| What | Figure |
|---|---|
| Indexing (`go test -bench Indexing ./internal/history/index`) | 150 to 210 ns and 1.5 bytes for each input |
| Reading one lane over TLS (`go test -bench RemoteLane ./internal/history/cluster`) | 319 MB/s |
| Reading all lanes of the run without carried bytes | 129 to 279 MB/s; usually over 230 |
| The run's index | 3.3 MB for 222 MB of inputs |
| Logs of its busiest job, 37 MB, all derived | 1.6 to 1.9 s |
| Logs of the whole run, 156 MB, all derived | 3.4 to 7.4 s |

These are single runs, with other work keeping all 32 processors busy, which makes them slower than on an idle machine.

| One job | Replay | Logs |
|---|---|---|
| Linked, of 50 to 61 s, from under `corvane.json`; archived in a folder, with no cached records (three jobs) | 50 to 61 ms | 97 to 111 ms |
| A month long, waking each hour (`go test -run XXX -bench Month -benchtime 1x ./internal/history/keeper`: an idle cluster, not archived) | 0.2 to 0.3 s | 1.5 s |
| The same, waking each minute | 7.1 to 7.7 s | 10 to 12 s |

| A job that took 10 million messages in 29 s, alone under `reprise up`, with three records for each | Time |
|---|---|
| `logs --kind` or `why --name`, for a record that it wrote once or never | 38 to 58 ms |
| `why`, or `inspect` at the end of an epoch | 0.5 to 0.7 s |
| `inspect` at one record | 1.1 s |
| `why --tag`, for a message in the middle | 2.2 s |

### The Python client

Medians from `python bench/timings.py` in `python/`, against `reprise up`. The circuits have 4 qubits and 1,024 shots,
so the simulated device needs at least 2 ms for each.

| Interface | One | Many |
|---|---|---|
| `submit` and `result` | 21 ms | |
| A message and its reply | 9 ms | 4.1 s for 100,000 |
| `session.submit` | 12 ms | 3.8 s for 1,000 circuits |
| `backend.run` | 15 ms, or 96 ms outside a session | 4.5 s |
| `BackendEstimatorV2`; `BackendSamplerV2` | 21 ms; 22 ms | 5.2 s; 5.6 s |
| `telemetry` | 18 ms | 1.5 s for a million values, or 0.6 s if they came from `emit_each` |
| `records` | | 6.4 s for a million |

### The web page

Milliseconds from a change of address until the view is complete, as the median of three, in headless Chromium through
`reprise web`. The large cluster was running `reprise bench workloads/corvane.json --duration 56`. The load average was about 65.

| View | Small | Large | The large one held |
|---|---|---|---|
| Jobs | 44 | 80 | 3,303 live jobs |
| A search that finds nothing | 41 | 252 | |
| Calendar | 52 | 235 | 20,315 windows on 90 devices |
| An ordinary job | 125 | 172 | 9,290 records |
| The widest job | | 662 | 4,700 processes; its last 1.1 million records |
| All of that job (one run) | | 4,966; first drawn at 502 | 14.6 million records |
| A fault | 48 | 92 | 967 affected jobs |
| Cluster | 38 | 48 | |

A fault with 1,500 affected jobs took 48 ms on an idle cluster.

## Waits in the audit

No fault of one node should stall a route for more than 1 s. The longest waits in the audit's runs, on virtual machines
of 8 cores and on a busy one of 32, with about 600 inputs a second:

| Fault | Longest wait of a route |
|---|---|
| One journal node, killed, paused, isolated, slowed, wiped, damaged or full | 460 ms; usually about 200; 715 ms on an overloaded machine |
| One link between two journal nodes, or all of a leader's | 440 ms |
| A leader cut off from the agents alone | about 500 ms; up to 4.3 s if the lead has [moved often](leadership.md) of late, which misses the aim |
| One node, during a change of members | 240 ms; 2.4 s for the jobs of a lane that is added just after the control lane's lead has moved |
| Power loss on one of several machines | under 250 ms; 787 ms on crowded machines |
| 20% packet loss on a leader's machine | 820 ms; 1.3 s on crowded machines, which misses the aim |
| An outage of 3,200 reservations and 59,600 records | 190 ms; usually under 65 |
| Telemetry storage stalled or full, at 2,000,000 records a second | 49 ms |
| Every node killed, and started 1.5 s later | 2.7 s |
| Power loss on every machine, back after 2 s | 3.3 s; 4.8 s on crowded machines |

A hostile job's long operations are suspended or moved to another thread, and its storms are held to what the lane takes. Others can still notice it a little.
In runs of the `hostile` scenario on 18 cores, where no node held more than 1,149 MiB:

| Beside another job's | Longest wait of a route |
|---|---|
| Huge join, string, array, sort, print or census; 500,000 processes | 17 ms |
| Storm of telemetry | 56 ms |
| Storm of messages between parts | 72 ms |
| Submission of the largest program, which has 6 MB of bytecode | 107 ms; up to 206 ms on a busy machine |
| Any other program | 28 ms |
| Any of these programs, on an overloaded machine | up to 336 ms, which misses the aim of 200 |
| Flood of 400,000 client messages, or of 56 MB | 18 ms; up to 61 ms on a busy machine |

## A season of the calendar

`TestSeason` runs the real grid and jobs in logical time: 90 days, 2,000 researchers and 90 devices. Its 248,000 jobs ask for as much time as there is, in windows from 1 s to 8 h, and use
60 to 99% of it. Four in ten state a start up to 30 days ahead, one in ten fails, and three in ten abort on a fault. Each device fails every 5 days and each provider every 15, for 1 s to a day.

    go test ./internal/lab/calendar -run Season -v -timeout 30m -days 90 -devices 90 -stretches 12

| | Now | The first release's rules |
|---|---|---|
| A working device is idle though a job in its queue could start, of the time that it has a queue | 0.001% | 48.9% |
| The same, counting jobs that asked for its domain and were given another device | 0.20% | 49.8% |
| A working device is idle, for any reason | 37% | 62% |
| Windows revoked; of them, beyond the fault's reach | 4,193; 0 | 250,834; 247,899 |
| Jobs that got their result; that a fault terminated | 203,821; 1,201 | 158,753; 23,868 |
| Submission to result, for the next free time: median, p90, p99 | 15 min, 8.5 h, 250 h | 39 min, 25 h, 200 h |
| Faults deleted, under both containment tests; outsiders changed | 26; 0 | 26; 0 |

With 40% more demand and another seed (`-demand 1.4 -seed 2`), the first two rows are 0.002% and 0.25%, against 54%. Long windows wait longest, since stated ones leave few long holes.

With a million windows on one device, a bystander's slowest message took 42 ms through a stated outage of 326,000 of them, and 78 ms through one for good, on a busy 32-core machine, one run each. What it
notices most is a checkpoint, which still takes time in proportion to all windows. `go test ./internal/core/grid -run '^$' -bench Million` times the grid alone:
its slowest epoch took 22 to 44 ms, and a checkpoint 70 to 90 ms, or 180 to 370 ms once a million windows had been freed as well.

## Other workloads

[workloads/other](../workloads/other) holds files that lie far from the public three. Each but `soak` and `bulk` offers 16 to 40 s of load, and
most need 2 to 5 cores. All but those two have node faults to run with.

| File | What it stretches |
|---|---|
| `big-payloads` | Results and messages of 1 MiB, also through a service and a hold |
| `fat-fanout` | 600 messages of 512 KiB for one input |
| `bulk` | Light jobs beside 5 GB of state and 100 MB/s of results of 1 MiB. It has no node faults, and writes about 25 GB in a minute. |
| `big-state` | Up to 128 MiB in a process |
| `one-huge-job` | 500,000 processes in one job |
| `tiny-jobs` | 30,000 live jobs, and 1,500 submissions a second |
| `short-windows`, `long-windows` | Windows from 1 ms to 5 s, and jobs that live for 1 s. |
| `heavy-work` | Up to 40 million rounds in a message, beside light jobs |
| `backlog` | 6 s of work released at once |
| `telemetry` | From 0 to 200,000 records for a message, 300 readers and 60 replays |
| `deep-fanout` | Fan-outs from 2,000 to 20,000 |
| `hot-service` | Every shape linked to one service process. |
| `skew` | Nearly all jobs have one owner under `abort_owner`, and one job gets nearly all messages |
| `unreliable` | A crash every 6 s on each device, 99% noise, 95% timeouts, overlapping outages. |
| `shocks` | A burst of 50 times, a hold of 10 s, all jobs replaced within 50 ms, every provider down |
| `many-devices`, `many-providers` | 5,000 devices on one agent; 300 agents, with 1,500 readers and 500 replays |
| `node-faults` | Every kind of node fault, back to back |
| `idle` | About one input a second |
| `soak` | 30 minutes of job churn; see [above](#memory-under-job-churn) |

### Results

All six checks passed in each. These are single runs of `reprise bench FILE --json` at commit `c772324`, without node faults, two at a time on 14 processors of an AMD EPYC
virtual machine with one disk. Other work shared the machine, whose load average was 14 to 50, so the waits are upper bounds: at a load average of 50 to 110, some were over ten times as long.
Cores and memory are those of the journal nodes and workers.

| Workload | Messages/s | Route p99, ms | Idle | Cores | GB | Replay speed-up |
|---|---|---|---|---|---|---|
| `backlog` | 23 | 5,241 | 0.0% | 1.6 | 1.7 | 1.6 |
| `big-payloads` | 110 | 136 | 0.0% | 2.1 | 1.8 | 23.1 |
| `big-state` | 1,094 | 18 | 0.3% | 2.3 | 4.2 | 3.5 |
| `deep-fanout` | 100,708 | 24 | 0.0% | 1.7 | 0.7 | 10 |
| `fat-fanout` | 868 | 1,276 | 0.0% | 2.6 | 3.6 | 5.5 |
| `heavy-work` | 455 | 250 | 0.4% | 3.5 | 0.4 | 2 |
| `hot-service` | 41,499 | 56 | 0.5% | 4.0 | 0.8 | 11 |
| `idle` | 4 | 7 | 0.0% | 1.3 | 0.3 | 194 |
| `long-windows` | 3,472 | 10 | 0.6% | 2.8 | 0.4 | 127.7 |
| `many-devices` | 2,579 | 40 | 1.1% | 2.6 | 0.9 | 7.3 |
| `many-providers` | 1,486 | 34 | 0.1% | 7.1 | 1.3 | 23.4 |
| `node-faults` | 3,335 | 32 | 0.5% | 2.2 | 0.7 | 59.1 |
| `one-huge-job` | 24,111 | 452 | 0.1% | 4.1 | 4.9 | 4.2 |
| `shocks` | 15,749 | 211 | 0.2% | 2.8 | 0.6 | 51.2 |
| `short-windows` | 8,017 | 7 | 0.3% | 3.6 | 0.7 | 14.6 |
| `skew` | 50,337 | 90 | 0.9% | 3.6 | 1.4 | 11.5 |
| `telemetry` | 8,574 | 41 | 0.4% | 5.0 | 2.3 | 34.1 |
| `tiny-jobs` | 5,351 | 532 | 0.2% | 4.6 | 5.1 | 0.9 |
| `unreliable` | 2,204 | 57 | 1.3% | 2.5 | 0.8 | 9.7 |

`backlog` waits for its own 6 s of work. It and `fat-fanout` sample about ten routes or fewer, so their p99 is the longest wait.

### Random workloads

Of seeds 401 to 440, 39 passed all checks on the same machine, three at a time; 13 of them ran with node faults. Seed 415 fails check 5. Its calls to a service carry 480 MB/s, which a cluster
on that machine does not keep up with: 14% idle, and a route p99 of 17 s. Seed 409, with 310 MB/s, passes with a p99 of 2.9 s. Those two figures are from runs alone, on four lanes.

[draw.py](../workloads/draw.py) makes a random legal file from a seed. Most need about four cores. The second command applies the limit on idle
time to many files in logical time, with the real grid and cells but no inputs.

```sh
python3 workloads/draw.py 7 > /tmp/7.json && reprise bench /tmp/7.json --node-faults
go test ./internal/lab/bench/traffic -run DevicesStayBusy -v -workloads '/tmp/*.json'
```

## Everyday operations in the second release

On a busy machine with 20,000 live jobs, a trivial job gave its result in 20 ms, a worker restarted in 0.6 s, and every node in 4.2 s.
These are medians from `GOMAXPROCS=6 go test ./internal/lab/bench/operations -bench . -benchtime 5x -v`.

## After lanes by load, shortcuts and trickled writes

On 32 cores with five replicas, in turn where two builds are named. *Stolen* is the cores that the host took.

| Run | Build | Route p99, ms | Stolen | Other |
|---|---|---|---|---|
| `corvane` for 12 s | `00ee13eb` | 28, 68, 17, 14 | 0.2, 2.8, 1.1, 0.1 | 14.4 to 15.7 cores, 7.6 to 8.1 GB |
| | `57a75edc` | 18, 22, 21, 16 | 0.5, 0.5, 1.1, 0.5 | 15.1 to 15.8 cores, 4.1 to 4.6 GB |
| `corvane` for 15 s, with faults | `794c98bf` | 419, 3,189, 101 | Much | |
| | `13ff74d4` | 605, 1,621, 808 | 6, 13, 9 | 9.4 to 9.7 GB |
| `start-storm --scale 1.25` | `13ff74d4` | 3,385, 13, 2,319 | 12, 0, 12 | Submissions' p99: 7,504, 68, 6,999 |
| `term-start` for 15 s, with faults | `13ff74d4` | 160, 11, 42 | 8, 0, 3 | |

All passed their checks but the first of `start-storm`, which failed one; its report was not kept. The runs with faults say nothing about the builds, only that neither copes with losing a third of the machine.
The calm p99 may be 2 to 4 ms worse than before, as the best runs of each suggest. More frequent collections are the first suspect.

## The fourth release against the third

```sh
five="--journals 5 --replicas 5"
reprise bench workloads/corvane.json $five --duration 10
reprise bench workloads/corvane.json $five --duration 15 --node-faults    # --workers 395 makes 400 nodes
reprise bench-loops --jobs 90 $five --duration 4
```

The machine is a virtual AMD EPYC with 32 processors and 125 GiB, and also holds the load generator. Each cell has three runs, made in turn with the third release (09fbddb7).
The fourth release is 19a63438, or 4c7e5324 from the row of 400 nodes on.

**The host was often contended, which multiplies waits.** A star marks a run from which it took over 20 processor-seconds. It took more from the third release in most pairs, which flatters the gain.
All runs passed all checks, except those marked †.

| | Aim | The fourth release | The third release |
|---|---|---|---|
| `corvane`'s route p99, ms | 10 | 19\*, 19, 12 | 75\*, 120\*, 69\* |
| Its cores | 12 | 14.2, 14.3, 14.6 | 16.3, 14.4, 16.1 |
| Its memory, GB | | 8.0, 7.7, 8.1 | 4.0, 4.0, 5.1 |
| Its replay, times real time | Twice the third release's | 4.3, 3.6, 3.7 | 3.3, 3.4, 3.5 |
| With node faults: p99, ms | 20 | 27\*, 23, 13 | 112\*, 235\*, 120\* |
| The longest route then, ms | 100 | 59\*, 82, 45 | 231\*, 340\*, 288\* |
| `corvane --scale 2.5`: p99, ms | 50 | 11,062\*†, 193\*, 61 | 472, 1,920\*, 305\* |
| 400 nodes, with faults: p99, ms | 25 | 195\*, 20, 29 | Not run |
| `stream --scale 4`, 1.25M inputs/s: p99, ms | | 1,721\*, 84, 67 | 10,115\*†, 3,319\*, 113 |
| `stream --scale 6`: p99, ms | 50 | 9,915\*†, 1,978, 4,608† | Not run |
| 90 closed loops: p99, ms | 4 | 5.6, 4.9, 4.4 | 11.2, 10.7, 8.1 |

At `stream --scale 6` the machine falls behind, and carried at most 1.5 million inputs a second.
In runs marked †, an overloaded cluster left devices idle for over 5% of their results, or logged a lapse for which the check [found no cause](tuning-the-route.md#overload-loses-nothing-but-fails-a-check).
See [what limits the route](where-routes-wait.md#what-limits-it).

Three more runs, of 03c025ff, took turns with the [baseline](baseline.md). `corvane`'s p99 was 26, 34\* and 11 ms, against 95, 224\* and 137\*. With faults it was 17, 30\* and 24, against 281, 4,214\* and 808\*.
Six later runs had 12 to 31, and 14 to 24.

**For the file's full 120 s, in one quiet run each, the p99 was 13 ms on 15.7 cores (bab6a81e), and 17 with faults (03c025ff).** The longest route with faults missed its aim, at 103.

With `--round-trip 40ms`, the median route took 2.1 round trips. One that called another job took 4.3 on one or three lanes, which is the aim, and 4.5 on six ([method](shortcuts.md#numbers)). A contended run on three had 4.7.

These files of `workloads/other` carry the same load in other shapes. They ran with node faults, for 15 s at 2db4c1f6 unless stated, before the last work on the route. The aim is 50 ms, which three rows miss.

| Workload | Route p99, ms |
|---|---|
| `split-job`: one job has most messages, and all call one service | 40, 45, 58 |
| `many-clients`: over a thousand jobs start each second | 98, 44, 53 |
| `crowds`: jobs of thousands of processes | 9, 10, 9 |
| `fast-loops` for its full minute, with a node killed every 4 s, at 719e396f | 8, 16, 8 |
| The same in 15 s, with one killed every second | 1,670, 1,670, 649 |

## Faults in the second release

These figures are of the second release (ed40cd2), which ran two copies of each part, and whose outputs waited for no agreement.

In `reprise audit`, at about 600 inputs a second, a route waited at most 0.8 s through one node's fault, and 89 ms beside a hostile job. The aims are 1 s and 200 ms.
Overloaded machines miss both, with 5.5 and 1.4 s.

## Against the fifth release

These runs in turn with `794c98bf` met a crowded host, and came before [the extra hop](the-extra-hop.md) was removed. [The manual](../docs/performance.md#the-reference-load) has later ones. All passed all checks.
The new build is `44e499de`. Stolen cores are the mean over a run and its checks; while the load ran, the new build's own count was up to 2.6 times that.

| `corvane`, five replicas | `794c98bf` | The new build |
|---|---|---|
| For 12 s: stolen cores | 2.4, 2.0, 0.1 | 5.8, 1.4, 0.3 |
| The route's median; p99, ms | 9.3, 13.9, 6.7; 32, 29, 15 | 161, 12.6, 8.2; 516, 32, 19 |
| Cores; GB | 15.3, 13.4, 14.8; 8.3, 8.2, 8.0 | 11.6, 14.2, 15.4; 5.6, 5.3, 5.3 |
| For 20 s with faults: stolen cores | 4.2, 2.1, 0.5 | 4.8, 0.3, 0.4 |
| The route's p99; the longest, ms | 215, 57, 35; 382, 130, 88 | 182, 30, 33; 266, 86, 103 |
| GB | 10.9, 11.6, 9.9 | 8.4, 6.7, 6.5 |

**The route is no faster than the last release's.** In the quietest runs of each, its median is 0.5 ms longer and it takes about one core more, in a third less memory.

## Against the baseline, on a crowded host

Each build ran `corvane` on five replicas three times, in turn, and passed all checks. The figures are the slowest class's. Stolen cores are the mean over a run and its checks.

| | `7741ad2` | `4da2b909` |
|---|---|---|
| For 12 s: stolen cores | 3.3, 3.7, 1.6 | 2.8, 2.4, 3.6 |
| The route's median; p99, ms | 34, 45, 33; 675, 105, 105 | 21, 19, 27; 41, 57, 59 |
| Cores; GB | 15.5, 14.1, 15.0; 4.3, 4.0, 3.8 | 13.3, 13.2, 12.3; 5.0, 5.2, 5.3 |
| Replay, times real time | 1.0, 1.4, 1.5 | 3.4, 3.5, 3.5 |
| For 20 s with faults: stolen cores | 6.3, 4.7, 3.4 | 3.9, 1.8, 4.3 |
| The route's p99; the longest, ms | 3,891, 1,424, 605; 4,004, 1,498, 754 | 82, 56, 108; 139, 102, 166 |

On a quiet host, the baseline's p99 was 611, 51 and 56 ms, and 731, 395 and 491 with faults. `442168d8`, in turn with it, had 20, 14 and 22, and 21, 21 and 40.
