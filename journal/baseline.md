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

## Against the final commit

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

These short runs meet the 20 ms target, and [those of full length](../docs/performance.md) mostly do not. We did not run the baseline at full length, on `corvane` at larger scales, or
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
