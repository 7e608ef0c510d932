# One data lane or many, and the epoch length

More lanes spread a leader's work, but each has its own commits, and [commits set the cost](wake-ups.md). Shorter epochs mean more seals.
We ran each variant twice, in rotation, at `021c07e` on a 32-core AMD EPYC virtual machine. All six checks passed in every run.
"Stolen" is the processor time that the host gave to other tenants during both workloads of a round. Waits are of the worst class, in ms.

`corvane --duration 8`:

| Lanes | Epoch | p50 | p99 | System cores | In journal nodes | Stolen, s |
|---|---|---|---|---|---|---|
| 1 | 10 ms | 13.0, 13.0 | 29, 36 | 12.5, 12.8 | 5.9, 6.0 | 4, 2 |
| 2 | 10 ms | 18.8, 13.4 | 84, 31 | 14.0, 14.4 | 6.9, 7.1 | 18, 7 |
| 4 | 10 ms | 20.6, 12.7 | 51, 24 | 14.2, 16.0 | 7.1, 8.3 | 46, 6 |
| 2 | 2 ms | 13.9, 12.3 | 27, 30 | 14.7, 15.0 | 7.5, 7.7 | 16, 4 |
| 2 | 50 ms | 13.9, 13.3 | 37, 26 | 14.5, 13.9 | 6.9, 6.7 | 19, 7 |

`stream --scale 4 --duration 6`, in the same rounds:

| Lanes | Epoch | p50 | p99 | System cores | In journal nodes |
|---|---|---|---|---|---|
| 1 | 10 ms | 12.0, 10.1 | 92, 56 | 18.1, 18.3 | 7.6, 7.6 |
| 2 | 10 ms | 419, 11.7 | 1,654, 133 | 19.8, 19.1 | 9.8, 8.2 |
| 4 | 10 ms | 14.1, 12.6 | 83, 79 | 19.5, 20.1 | 8.5, 8.6 |
| 2 | 2 ms | 16.7, 12.0 | 89, 76 | 19.9, 19.9 | 8.8, 8.8 |
| 2 | 50 ms | 14.9, 10.1 | 90, 66 | 18.6, 19.2 | 7.8, 8.0 |

The first run with two lanes fell behind, to 1.17M inputs/s. It was the machine's first round and the host was contended, but we did not establish the cause.

## What we chose

One lane carries 1.24M inputs/s, and saves about 1.5 cores on `corvane` and 1 on `stream`. Differences in p99 are within the spread between runs.
We kept two lanes as the default, until [one rule](spreading.md#how-many-lanes) replaced that: the saving meets no further target, every route would depend on one leader, and we have not tried
one lane with node faults, large messages or `corvane --scale 4`.

The epoch length hardly changes a route's wait, since inputs are delivered without waiting for the seal. Epochs of 2 ms cost about 0.6 of a core more.
Epochs of 50 ms save almost nothing, and the whole benchmark, setup and checks included, took 4 to 8 s longer: both `stream` runs had printed their reports
when our limit of 45 s ended them. We kept 10 ms.
