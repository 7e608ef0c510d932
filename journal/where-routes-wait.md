# Every hop waited for the leader's writes

## Problem

`corvane` had a route p99 of 14 to 16 ms against a target of 10, and 110 to 160 at `--scale 2.5` against 50. [No setting had helped](tuning-the-route.md).
So [a probe](experiments/route-probe.patch) timed every stage in every process, and matched the slowest hundredth of the routes with collections, checkpoints and elections.

A hop to or from the data lane's leader took 0.6 to 0.7 ms, and even a message from its own gateway took 0.4. A linked route has eight hops. The leader's turns filled only 35% of the time.
But after each entry it wrote to seven or more peers, for 0.35 ms, and no other goroutine could take its next turn meanwhile. A write is slow because it wakes an idle virtual processor.

## Method

`--journals 5 --replicas 5` for 8 or 10 s on 32 virtual cores, with the probe, and stopped before the checks. Each figure is one run, in ms.
In brackets are the seconds for which the host kept the processors waiting, if over 3. Runs with over 30 decided nothing, and are left out: `corvane` then had a p99 of 38 to 183, before and after, and `--scale 2.5` fell up to 8 s behind.

## The usual load

| Each row adds to the one above | Linked median | p99 | Cores |
|---|---|---|---|
| Before, from [earlier runs](short-jobs.md#the-beat) and the manual | 8.9 | 14 to 16 | 14.2 |
| Workers are written to first | 7.9 | 15.1 | 13.5 |
| A second goroutine writes to the others | 7.3 | 17.5 | 14.3 |
| The writes do not hold the actor | 6.6 | 12.0 | 14.6 |
| The collector's changes below, and kernel timers | 6.7 | 13.6 | 15.3 |
| The goroutine that reads a feed runs no shard | 6.0 | 11.5 | 15.5 |
| A lane of over 10 MB/s has a beat of at least 0.6 ms | 6.4 | 11.8 | 14.7 |

The last two rows also had the [order of decisions](#what-lost) that was dropped. A hop now takes 0.25 to 0.4 ms. The p99 of so short a run varies by more than most of these steps, and the median does not.

[Kernel timers](one-feed.md#what-lost) still gain nothing here, but took the p99 of 90 closed loops from 4.85 to 4.31.

## The collector

At a high load, the slowest routes met two workers that were collecting together, since a burst fills all copies' heaps at once. Nodes now have turns of 300 ms by the clock, and collect in their turn before they must.
That uses only part of the room, so the room became that for 8 s of garbage, not 4, [until memory mattered more](less-memory.md). It stays within an eighth of a node's limit, and five times what is live.
Journal nodes get it too, but only while they log over 2 MiB a second. Without that condition, readers of logs took one to 1,407 MiB in `reprise audit telemetry`, which allows 1,024.

| Worst class's p99 | With | Without |
|---|---|---|
| Turns, at `corvane --scale 2.5` | 73, 49 | 82 |
| Turns, at `stream --scale 4` | 48 | 65 |
| Room for 8 s, at `--scale 2.5` | 83 (8), 130 (6), 153 (15) | 244 (5), 221 (15), 267 (5), 103 |
| Turns and the journal nodes' room, at the usual load | 12.7 | 12.0 |

So our guess that the journal nodes' small heaps cost 4 ms at the usual load was wrong. The price is memory: 8 to 11 GB for 6.5 to 7.5 at the usual load, and 12 to 15 for 7.6 at `--scale 2.5`.
Workers whose numbers differ by a multiple of five share a turn.

A cell that computes on another core also waited behind its shard's light cells, up to three times for each stay. It now goes first. The `wide` class at `--scale 2.5` had 48 and 46 with that, and 77 without.

## Result

These are of `17b0f74a`, without the probe, but for the third row.

| | Measured | Target |
|---|---|---|
| `corvane --node-faults`, all 120 s, checks passed, one run (9) | 12.7; longest 81; 15.3 cores | 20; 100 |
| Its calm seconds | 11.9 | 10, on 12 cores |
| `--scale 2.5`, 10 s | 86, 108, 1,093 (28) | 50 |
| 90 closed loops | 4.4, 4.6, 4.8, 4.5 | 4 |

A whole run without faults had 176, while the host took six processors away (798). `--scale 2.5` was not run for its whole length.

## What lost

| Variant | Seen |
|---|---|
| [Routes pass cells that have only decisions](experiments/decisions-last.patch) | The outage's second had 18 against 20, and at `--scale 2.5`, 152 against 93. |
| A busy shard yields its thread after each turn | 73 against 49 at `--scale 2.5` |
| A beat of 0.9 ms; a goroutine for each 0.7 ms of shards | Each saves about 0.6 cores, for 0.5 to 0.8 ms of the median. |
| The log's writer never takes the lane's turn | Nothing, and 4.7 against 4.3 for loops |
| Zeros ahead of batches of up to 512 KiB | A sync takes 0.7 for 1.0, but routes gain nothing for twice the bytes. |
| Half the beat at `--scale 2.5`; more threads | Within the noise |

## What limits it

- **At the usual load,** the outage has 30 to 55% of a short run's slow routes, and the generator's own collections overlap 15 to 35%. A commit takes 1.6, and 3.7 at the p99, as five logs share a disk.
- **Cores.** Cells take 72% of the workers' time, of which `mix` has 28. System calls take over 40% of a journal node's.
- **At `--scale 2.5`,** the slow routes are nearly all in the burst and the outage. The steady load takes 24 of the 32 processors with the generator, and 62% of the leader's thread, and the burst is half as much again.
- **Copies still save checkpoints together,** which overlapped 6% of a whole run's slow routes. Workers still send several accounts a beat, since [one would wait for the slowest shard](one-feed.md#design).
