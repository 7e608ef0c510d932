# No one setting holds the route's remaining time

## Problem

With [one feed](one-feed.md), `corvane` had a route p99 of 18 to 25 ms, and the target is 10. A commit took 3 ms, and the log writer's turn 1.0 ms, although a sync takes 0.35.
We suspected the journal nodes' threads, their collector and the disk.

## What was wrong

Work was shared among threads only before a goroutine's first turn. A feed makes only the tap ready, and the tap then makes the shards ready. So the shards ran one
after another for 0.8 ms, and only then did each of the rest wake its own goroutine. Work is now looked for before each turn.

## Measured

`reprise bench workloads/corvane.json --journals 5 --replicas 5 --duration 10` on 32 idle virtual cores, with [a switch for each variant](experiments/route-settings.patch).
Each figure is one run, which was stopped before its checks. Times are in ms, for the linked route. Every row after the first has the fix, which is the only variant that was kept.

| Variant | Median | p99 | Cores |
|---|---|---|---|
| Before | 11.9, 10.2 | 38.5, 17.7 | 15.0, 12.5 |
| **Shards shared out at once** | 9.3, 9.0 | 18.2, 16.8 | 13.9, 13.4 |
| The goroutine that reads the feed runs no shard | 9.7 | 19.9 | 15.1 |
| A goroutine for each 200 µs of work, not 400 | 8.7 | 16.3 | 14.2 |
| No couriers | 9.7 | 18.6 | 14.5 |
| The log's writer never takes the lane's turn | 9.1 | 17.7 | 14.3 |
| Writes to four or more peers are split among goroutines, which send up to 256 KiB themselves | 8.7 | 17.0 | 15.1 |
| No spare segment of zeros | 9.5 | 17.5 | 14.4 |
| Journal nodes get a worker's room for garbage | 9.8 | 19.2 | 14.8 |
| 12 threads for a journal node, not 6 | 9.8 | 18.2 | 15.0 |
| 16 threads for a worker, not 9 | 9.9 | 27.4 | 14.5 |
| A quarter of the gap between offers | 9.1 | 18.4 | 14.0 |
| No couriers, and the changes to the writer, the writes, the garbage, the journal's threads and the gap | 8.7 | 19.7 | 14.7 |
| The cluster's folder in memory, to bound the disk's part | 8.5 | 15.2 | 12.6 |

The fix gains about a millisecond of the median, for 15 to 30% more context switches. Its gain in the p99 is within the noise, as are the other variants' gains, and most of those cost cores.
Even free syncs leave 15 ms, so our guess about the commit was wrong. Unlinked routes have a p99 of 8 to 11 ms, and a linked route visits the workers three times.

The worst second is the provider's outage, at 22 to 55 ms, and not the burst. The other seconds mostly have 12 to 20.

A second series ran while the host kept the machine's processors waiting, for 65 to 412 s in each group of runs. `corvane` then had a p99 of 39 to 211 ms, which followed that waiting and decided nothing.

## Closed loops wait for the beat

`bench-loops --jobs 90 --journals 5 --replicas 5 --duration 5`, in that second series, at a worse and a better moment:

| | Iterations a second | p99, ms | Cores |
|---|---|---|---|
| A beat of at least 1 ms | 18,100 and 30,000 | 8.8 and 5.0 | 5.8 and 6.2 |
| At least 0.25 ms, and 40 offers a beat | 24,200 and 36,000 | 6.2 and 4.1 | 7.4 and 7.6 |

A lane may have 128 entries uncommitted, which at that beat covers only 32 ms of distance. So it was [kept only once it followed the distance too](short-jobs.md#the-beat).

## Overload loses nothing, but fails a check

`stream --scale 6` fell 13 s behind on a contended host, and `--scale 4` had a p99 of 2,079 ms. With the fix, and the changes to the journal's writer, garbage and threads, it had 333.
A worker's collector then marks for up to 550 ms at a time.

That run at `--scale 6`, and two that overloaded six cores, failed only the check of containment: a logged lapse "has no cause". In the run that we traced, the lapse was true.
One update came 199 ms after the last one's seal. It took back the window that the device was running, and granted another job a window that was already over.
That job lost its time and was refunded. But the device was never without a window, and the check accepts a lapse only if the provider saw it so.
The check was left as it is, and windows got [more notice](bugs/the-benchmark-misses-a-lost-window.md#short-jobs). Those two runs also lost 3.9% and 4.95% of their results to idle time, where the check of devices allows 5%.

## Not solved

The copies still save a large cell at the same moment. Each must hash the cell as it stood at the end of one epoch, so a copy can put that off only by keeping the old state of each process that it changes.
Having one copy save alone would give up [the agreed digest](agreed-checkpoints.md).

## On a very busy host

This series is of 80a30aa2. Each cell has three runs, made in turn with the third release (09fbddb7). All passed their checks, except that release's first run of `corvane`.
In all but the last two rows, the machine's host took two to five processors away, and more from the third release.

| | `80a30aa2` | The third release |
|---|---|---|
| `corvane`'s route p99, ms | 90, 29, 34 | 800, 71, 58 |
| The same with node faults | 150, 153, 136 | 340, 293, 407 |
| The longest route with node faults, ms | 278, 277, 240 | 519, 455, 637 |
| Cores | 13.0, 13.9, 13.7 | 13.9, 16.8, 17.3 |
| Memory, GB | 6.7, 5.6, 5.7 | 3.9, 5.2, 4.6 |
| Replay of the grid, times real time | 2.5, 3.4, 3.6 | 2.2, 2.4, 2.8 |
| Route p99 at `--scale 2.5`, ms | 132, 110, 140 | 1,006, 182, 350 |
| p99 of 90 closed loops, ms | 5.0, 5.2, 5.1 | 8.7, 8.6, 8.6 |

The next one ran just before it, for 20 s each, while the host took three to fourteen processors away.
Only the first run of `09fbddb7` failed checks. In neither series did a fault hit the new build's one data leader.

| `corvane`'s route p99, ms | `80d12c1b` | `09fbddb7` |
|---|---|---|
| Without node faults | 305, 93, 96 | 52,236, 532, 166 |
| With them | 403, 175, 175 | 28,469, 1,738, 337 |
| Waiting for the host, s | 455, 313, 361 | 3,299, 488, 298 |
