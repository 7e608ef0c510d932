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
