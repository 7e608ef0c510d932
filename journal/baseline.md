# The baseline

Commit `7741ad2` is the first complete system, before any work on speed. Later versions are measured against it.

Three runs of `reprise bench workloads/corvane.json --duration 20` on a quiet 32-core AMD EPYC virtual machine:

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Route p99, worst class | 532 ms | 152 ms | 65 ms |
| Linked loop, p50 | 19.0 ms | 13.7 ms | 14.2 ms |
| System cores | 16.3 | 15.9 | 16.0 |
| Replay, times real time | 1.5 | 1.7 | 1.7 |

It carried 299,000 messages/s in 3.7–3.8 GB.

## Against the first release, on an idle machine

`6c412bb` ran in turn with two later commits on an otherwise idle 32-processor AMD EPYC virtual machine, with default settings and the same seed within a pair: 93101 to 93103
against `10b9390`, and 93401 to 93403 against `0d0ed1f`. Values are in the order run. All these runs passed all six checks, and missed no reply.
Nine runs of `corvane --duration 15` in the first series gave no figures, since our limit of 35 s ended them during their checks. Nothing ran with five replicas or node faults.

| Run | Figure | `6c412bb` | Later |
|---|---|---|---|
| `corvane`, 60 s, against `0d0ed1f` | Stolen, s | 103, 4, 3 | 117, 4, 4 |
| | Route p99, ms | 30.3, 20.8, 20.6 | 23.6, 16.2, 16.8 |
| | Route p50, slowest class, ms | 13.5, 12.6, 12.4 | 11.7, 9.6, 9.9 |
| | System cores | 9.9, 9.3, 8.9 | 14.0, 13.3, 13.7 |
| | Of which journal nodes | 4.9, 4.5, 4.3 | 7.6, 7.5, 7.7 |
| | Peak memory, GB | 3.0, 3.0, 3.0 | 3.4, 3.6, 3.5 |
| | Journal, MB/s | 26.5, 26.5, 26.5 | 21.9, 22.0, 22.0 |
| | Replay, times real time | 6.0, 7.2, 7.1 | 7.9, 9.1, 9.0 |
| `stream` ×4, 12 s, against `0d0ed1f` | Stolen, s | 10, 5, 1 | 13, 1, 2 |
| | Route p99, ms, at 1.25M inputs/s | 36, 31, 29 | 50, 37, 59 |
| | Route p50, ms | 10.4, 8.8, 8.4 | 12.9, 7.9, 10.3 |
| | System cores | 18.2, 18.3, 18.8 | 19.6, 19.3, 19.7 |
| | Peak memory, GB | 5.3, 5.3, 5.2 | 7.4, 7.3, 5.8 |
| | Replay, times real time | 2.0, 1.9, 1.5 | 2.7, 3.1, 3.0 |
| `corvane` ×4, 12 s, against `0d0ed1f` | Stolen, s | 23, 4, 2 | 30, 2, 1 |
| | Route p99, ms | 506, 260, 203 | 2,588, 477, 1,026 |
| | Messages/s | 1.17M, 1.19M, 1.20M | 1.14M, 1.19M, 1.19M |
| | System cores | 23.4, 24.4, 23.5 | 26.3, 26.1, 26.8 |
| | Of which journal nodes | 7.6, 8.1, 7.8 | 9.3, 9.2, 9.5 |
| | Peak memory, GB | 7.6, 7.1, 7.1 | 10.0, 8.5, 8.5 |
| | Replay, times real time | 1.4, 1.5, 1.6 | 1.4, 2.4, 2.3 |
| The same, against `10b9390` | Stolen, s | 49, 14, 15 | 31, 2, 8 |
| | Route p99, ms | 910, 387, 919 | 3,453, 472, 1,078 |
| | Messages/s | 1.16M, 1.19M, 1.16M | 1.02M, 1.19M, 1.19M |
| | System cores | 23.5, 24.7, 25.3 | 25.8, 26.0, 26.5 |
| | Of which journal nodes | 8.0, 7.9, 8.1 | 7.4, 7.9, 7.9 |
| | Peak memory, GB | 8.1, 7.4, 8.3 | 12.2, 11.1, 11.8 |
| | Replay, times real time | 1.1, 1.6, 1.6 | 1.7, 2.5, 2.3 |

`corvane` answers a fifth sooner, on four more cores. Most of those are [the price of three lanes](spreading.md#how-many-lanes), where the release's benchmark chose one.
**At ×4 every pair is worse than the release.** We did not profile these runs. Journal nodes took over a core more at `0d0ed1f` than at `10b9390`, and memory fell;
a tighter limit on garbage, `ee351ca`, came between them, but was not timed alone.

### Clients

Thousands of messages a second, with the cluster and callers on eight pinned cores. `client/bench --jobs 16` was built with each side's own Go client, and ran for 2 s in the first series
and 1.2 s in the second. A flood posts small messages to 16 jobs and wants no reply; only its acknowledgements were counted.

| Way | `6c412bb` | `10b9390` | `6c412bb` again | `0d0ed1f` |
|---|---|---|---|---|
| HTTP/1.1 | 21.0, 26.8, 25.4 | 29.5, 29.4, 23.3 | 25.1, 24.2, 30.6 | 23.8, 32.2, 31.3 |
| `Send` | 47, 47, 52 | 79, 77, 61 | 50, 42, 50 | 85, 92, 85 |
| `Post` | 171, 206, 193 | 237, 262, 191 | 185, 187, 207 | 195, 264, 224 |
| `Post` of 4 KB | 16.6, 22.0, 21.0 | 18.5, 17.3, 17.7 | 21.4, 19.9, 23.5 | 18.1, 22.4, 27.5 |
| A flood of 600,000 | 422, 433, 479 | 352, 283, 298 | 450, 467, 458 | 545, 579, 626 |
| A flood for 2 s | 360, 363, 349 | 277, 276, 282 | | |

Between the two series, sessions [stopped sending ahead after a setback](client-speed.md#sending-ahead-wasted-half-of-a-flood).

## Against the first release

The release, `6c412bb`, ran alternately with later commits on one 32-processor AMD EPYC virtual machine, three times each, with the same seed within a pair.
[The measurements](measurements.md) have the commands and the later commits' other figures. Values are in the order run. No run was dropped, and all passed all six checks.

| Run | Figure | `6c412bb` | Later |
|---|---|---|---|
| `corvane`, 60 s, against `5c9c30a` | Stolen, s | 2, 14, 1,325 | 2, 214, 1,126 |
| | Route p99, ms | 21.6, 20.8, 222 | 13.8, 31.5, 1,290 |
| | Linked loop p50, ms | 12.4, 12.0, 115 | 8.3, 8.7, 85 |
| | System cores | 9.2, 8.6, 9.2 | 11.2, 11.1, 10.7 |
| | Journal, MB/s | 26.5, 26.5, 26.2 | 22.0, 21.9, 21.5 |
| | Replay, times real time | 6.6, 6.7, 3.1 | 7.6, 4.7, 3.4 |
| `stream` ×4, against `5c9c30a` | Stolen, s | 7, 15, 744 | 4, 643, 522 |
| | Route p99, ms | 34, 33, 2,343 | 59, 3,853, 6,999 |
| | Inputs/s | 1.25M, 1.25M, 1.03M | 1.25M, 1.05M, 0.84M |
| | System cores | 19.1, 17.7, 15.8 | 21.2, 18.1, 17.9 |
| | Missing replies | 0, 0, 0 | 0, 35, 726 |
| `corvane` ×4, against `5c9c30a` | Stolen, s | 2, 19, 1,103 | 2, 942, 779 |
| | Route p99, ms | 350, 238, 9,624 | 7,356, 25,265, 28,187 |
| | Messages/s | 1.19M, 1.19M, 0.98M | 1.04M, 0.41M, 0.38M |
| | System cores | 23.8, 23.3, 19.8 | 27.5, 15.0, 19.3 |
| | Missing replies | 0, 0, 0 | 0, 201, 2,908 |
| Node faults, five replicas, against `857bf10` | Stolen, s | 142, 61, 3 | 185, 709, 14 |
| | The busiest node, which was killed | Worker, leader, leader | Worker, worker, leader |
| | Route p99, ms | 265, 28, 22 | 2,562, 12,971, 18 |
| | Longest stall, ms | 653, 141, 162 | 3,609, 14,317, 105 |
| | System cores | 11.6, 11.3, 11.0 | 13.3, 12.5, 13.3 |
| `hot-service`, five replicas, against `857bf10` | Stolen, s | 1, 24, 2 | 4, 0, 9 |
| | Route p99, ms | 46, 80, 61 | 54, 29, 49 |
| | Route p50, slowest class, ms | 9.8, 9.9, 9.2 | 7.2, 6.7, 8.2 |

With processors to spare, the later commits answer sooner: the linked loop's median fell by a third. They take about two more cores for it, and **with none to spare they are worse**.
In the one quiet pair, `stream` ×4 went from meeting 50 ms to missing it, and `corvane` ×4 from keeping up to falling behind. On a starved host they also carried less than the release did, and missed replies.
We did not profile these runs. The likely costs are the end of [overlapping mixes](interpreter-and-overlap.md#overlapping-mixes), and of [the standby and the relay's pacing](running-ahead.md#paces).

The stalls of seconds at `857bf10` fell on the `wide` job after a worker was killed. We suspected that a copy that was catching up slowed the live job, which `3a93c19` stopped.
[The same seeds at `945caf4`](measurements.md#node-faults), run without the release in between, had no such stall. But the host was quieter and only one run killed a worker, so the cause is not proved.

## Against `3c99322`

Run alternately with `3c99322` on one 32-processor AMD EPYC virtual machine, three times each, with seeds 58201 to 58203, the same within a pair.
The baseline had `--replay-workers 16`; the later commit replayed in its own process, its default. Values are in the order run. No run was dropped, and all passed all six checks.

| Run | Figure | Baseline | `3c99322` |
|---|---|---|---|
| `corvane --duration 15` | Route p99, worst class, ms | 548, 155, 150 | 19.6, 18.8, 19.4 |
| | Linked loop p50, ms | 18.1, 15.4, 13.4 | 11.5, 11.4, 11.5 |
| | p99 outside the outage's scope, ms | 279, 57, 36 | 21, 20, 21 |
| | Longest stall, ms | 606, 241, 242 | 30, 32, 32 |
| | System cores | 16.2, 15.4, 15.9 | 8.4, 8.2, 8.6 |
| | Of which journal nodes | 7.3, 7.3, 7.5 | 3.9, 3.9, 4.1 |
| | Peak memory, GB | 3.8, 3.5, 3.8 | 2.7, 2.8, 2.7 |
| | Devices idle, % | 1.44, 0.53, 0.68 | 0.23, 0.15, 0.17 |
| | Journal, MB/s | 24.8, 23.6, 22.9 | 21.8, 21.8, 21.9 |
| | Replay, times real time | 1.7, 1.9, 2.1 | 3.4, 3.6, 3.6 |
| | Stolen, s | 12, 12, 3 | 1, 1, 1 |
| `stream --scale 4 --duration 12` | Inputs/s | 1.22M, 1.24M, 1.22M | 1.25M, 1.25M, 1.25M |
| | Route p50, ms | 30, 18, 24 | 8.6, 7.8, 8.4 |
| | Route p99, ms | 187, 117, 140 | 28, 24, 24 |
| | System cores | 21.7, 21.5, 21.6 | 18.2, 18.2, 17.8 |
| | Peak memory, GB | 6.1, 6.0, 6.1 | 5.2, 5.2, 5.2 |
| | Replay, times real time | 0.9, 1.1, 0.8 | 1.7, 1.8, 1.7 |
| | Stolen, s | 5, 4, 31 | 5, 2, 2 |

No range of these figures overlaps the baseline's, but the baseline lost more time to the host in most pairs, which flatters the gain in waits. Its quietest `corvane` run
still had a p99 of 150 ms. `corvane`'s cores nearly halved: journal nodes gave up about 3.4 ([the commit path](commit-path.md)), and workers about 4. A good part of the workers' gain comes from
[overlapping `mix` calls](interpreter-and-overlap.md), which helps only programs like the benchmark's. `stream` saved only a sixth.

These short runs meet the 20 ms target, and [those of full length](#figures-from-before-the-first-release) mostly do not. We did not run the baseline at full length, on `corvane` at larger scales, or
with node faults against this commit.

## Against commits on the way

Run alternately on the same machine, three times each, with the same seed for each pair. Values are in the order run. The baseline had `--replay-workers 16`.
"Stolen" is processor time that the host gave to other tenants during the run. Every finished run passed all six checks.

| Run | Figure | Baseline | Later |
|---|---|---|---|
| `corvane --duration 15`, against `fce2875` | Route p99, worst class, ms | 486, 110, 228 | 31, 21, 21 |
| | Linked loop p50, ms | 20.1, 13.7, 13.3 | 12.4, 10.8, 11.0 |
| | p99 outside the outage's scope, ms | 95, 43, 40 | 29, 24, 23 |
| | System cores | 15.6, 16.1, 15.8 | 14.9, 15.6, 15.7 |
| | Peak memory, GB | 3.8, 3.5, 3.7 | 4.0, 3.9, 3.9 |
| | Replay, times real time | 1.0, 1.8, 1.9 | 2.9, 3.3, 3.3 |
| | Stolen, s | 141, 3, 1 | 5, 2, 4 |
| `corvane --node-faults --duration 30`, against `cf73162` | Route p99, worst class, ms | none, 832, 178 | 127, 242, 107 |
| | Longest stall, ms | none, 846, 277 | 362, 471, 285 |
| | Replay, times real time | none, 1.9, 1.8 | 3.1, 3.2, 3.9 |
| | Stolen, s | 475, 155, 60 | 159, 184, 23 |
| `stream --scale 4 --duration 12`, against `cf73162` | Inputs/s | 0.97M, 1.24M, 1.24M | 1.24M, 1.24M, 1.24M |
| | Route p50, ms | 576, 32, 33 | 34, 14, 16 |
| | Route p99, ms | 3,253, 126, 143 | 630, 62, 123 |
| | System cores | 25.0, 20.9, 21.5 | 17.5, 18.6, 18.8 |
| | Peak memory, GB | 9.6, 6.2, 6.4 | 8.2, 7.8, 8.2 |
| | Stolen, s | 169, 98, 28 | 117, 48, 92 |

The baseline's first run with node faults was still checking when our limit of 80 s ended it.

The clear gains are `corvane`'s tail and replay. Its cores barely moved, and memory rose. The host disturbed every run with node faults and every `stream` run, and their
p99 ranges overlap, so we claim no gain there. We did not run the baseline on `corvane` at full length or at larger scales.

Plain `stream.json --duration 20`, one run each with the same seed on a quiet machine: the baseline carried 310,000 inputs/s at a p99 of 14 ms
on 15.0 cores, and replayed at 3.0 times real time. Commit `6b1a116` carried 311,000 at 8.5 ms on 13.5 cores, and replayed at 4.7.

## Figures from before the first release

### Runs

An AMD EPYC virtual machine with 32 processors, 125 GiB and ext4, Go 1.26.8, holds the generator, the devices, three journal nodes and three workers.
Settings are the defaults: fsync, TLS, two copies, hashing and stored telemetry. Each row is three runs with different seeds. None was dropped, and all passed all six checks.
Three values in a cell are in the order run. "Stolen" is processor time that the host gave to other tenants, which lengthens waits.

| Run | `reprise bench …` | Commit | Messages/s | System cores | Of which journal nodes | Peak memory, GB | Stolen, s |
|---|---|---|---|---|---|---|---|
| Full | `workloads/corvane.json` (120 s) | `258b336` | 301,000 | 8.9–9.3 | 4.3–4.6 | 3.0–3.1 | 96, 15, 7 |
| Faults | `workloads/corvane.json --node-faults` | `258b336` | 301,000 | 8.6–10.0 | 4.0–4.5 | 3.2–3.9 | 42, 64, 88 |
| Random faults | `faults.json --node-faults` ([below](#node-faults)) | `3c99322` | 301,000–302,000 | 8.8–9.3 | 4.1 | 2.9–3.3 | 20, 2, 2 |
| ×2 | `workloads/corvane.json --scale 2 --duration 12` | `3c99322` | 599,000–602,000 | 15.2–15.9 | 6.7–6.9 | 3.8–3.9 | 5, 2, 2 |
| ×4 | `workloads/corvane.json --scale 4 --duration 12` | `3c99322` | 1.18–1.20M | 23.1–23.8 | 7.9–8.4 | 7.0–10.3 | 208, 2, 2 |
| Stream | `workloads/stream.json --scale 4 --duration 12` | `3c99322` | 1.25M, all journaled inputs | 17.8–18.2 | 8.0–8.3 | 5.2 | 5, 2, 2 |

Seeds are 58101 to 58106 for Full and Faults in turn, and 58201 to 58203 for the rest.

**These runs overlapped the long `mix` calls of several jobs**, which workers [no longer do](interpreter-and-overlap.md#overlapping-mixes).
That was a good part of the gain in cores and replay speed over the baseline.

### Targets

| Run | Target | Measured | Verdict |
|---|---|---|---|
| Full | Route p99 ≤ 20 ms in every class | Linked loop 26.9, 21.2, 19.9 ms (p50 12–13). The other four 10–14 ms (p50 6) | Missed by the loop in two runs of three |
| Full | ≤ 8 system cores | See above | Missed by about one core |
| Full | ≤ 6 GB | See above | Met |
| Full | Devices idle ≤ 2% | 0.11–0.16% | Met |
| Full | Telemetry lag ≤ 1 s | 0.15–0.16 s | Met |
| Full | Outage: p99 ≤ 50 ms outside the scope, worst 5 s | 21, 20, 22 ms | Met |
| Faults | Route p99 ≤ 50 ms | 25, 30, 32 ms; in the worst 5 s, 84, 113, 51 | Met |
| Faults | Longest stall ≤ 500 ms | 214, 171, 136 ms | Met |
| Both with faults | A dead or slow worker adds ≤ 20 ms | [Below](#node-faults) | Missed in two faults of eight |
| ×4 | Route p99 ≤ 50 ms | Wide 2,142, 108, 124 ms; loop 689, 91, 97; the other three 320–383 in the first run, then 40–49 | Missed |
| ×2 | The same limit | 37, 27, 26 ms | The largest scale measured within it |
| Stream | Route p99 ≤ 50 ms | 28, 24, 24 ms (p50 8–9) | Met |
| Full | Replay of the grid ≥ 10× real time | 7.9, 9.3, 9.3× | Missed |
| Full | Replay of an ordinary job ≤ 1 s, under load | 384, 92, 44 ms | Met |
| Idle | Under 2% of a core per node | Journal nodes 3.3–4.5%, workers 1.2–1.5%, agents 0.6% | Missed by journal nodes |

The idle figure is the growth of `/proc/PID/task/*/schedstat` over 10 s, from 8 s after `reprise up --detach`, once, at `258b336`.

### Node faults

`faults.json` is `corvane.json` with `duration_s` 40, no events, and four faults of 5 s with the argument `random`: `slow` at 7, 15 and 31 s, and `kill` at 23 s.
Its runs had a route p99 of 23, 34 and 211 ms, and longest stalls of 168, 168 and 472 ms.

The table has every fault of the six runs with faults. Each value is the worst class's p99 during the fault less that run's calm p99, which was 21 to 26 ms.

| Fault | Adds in Faults, ms | Adds in Random faults, ms |
|---|---|---|
| Worker killed | 8, **22** | 8, 9 |
| Worker slowed by 200 ms | None drawn | −1, 1, 3, **394** |
| Control lane's leader killed | 12, 12, 11 | None drawn |
| Data lane's leader killed | 17 | 68 |
| Control lane's leader slowed | 8 | 13, 18 |
| Data lane's leader slowed | 38 | 80 |
| Follower slowed | 10 | −3, −1 |

In Faults the slow node overlaps the start of a burst. The 394 ms fell on the `wide` job, when one worker was slowed 3 s after another had restarted.
The same sequence added 3 ms in another run, and the cause has not been traced.

### The journal

| Run | Messages stamped | One replica appends | A day | Of which can be derived again |
|---|---|---|---|---|
| Full | 8.4% | 26.6 MB/s | 2.3 TB | 0.40 TB |
| ×2 | 8.4–8.5% | 44 MB/s | 3.8 TB | 0.8 TB |
| ×4 | 25% | 140, 108, 108 MB/s | 9.3–12 TB | 3.1–3.2 TB |
| Stream | 0% | 91 MB/s | 7.8–7.9 TB | 0.08 TB |

Runs of 12 s understate a day: at ×1, a run of 15 s appends 18% less a second than Full.

An idle journal node still [seals twice a second and sends heartbeats](history-index.md#an-idle-node), so that readers can tell a stale replica and failures are noticed.
