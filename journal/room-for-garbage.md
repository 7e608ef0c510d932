# Who needs room for garbage, and what else holds the route

## Problem

After [the heap was made smaller](less-memory.md), `corvane`'s p99 seemed 2 to 4 ms worse than that of 794c98bf, and node faults doubled its memory.

## Method

`bench workloads/corvane.json --journals 5 --replicas 5` for 12 s, or 20 with faults, on three machines of 32 virtual cores, and stopped before the checks.
[A probe](experiments/knobs-by-phase.patch) matched the slowest hundredth of the loops' routes with each process's collections. 794c98bf ran without it. Times are in ms, and the cores that the host took are in brackets.

## Most of the difference was the host

| | Route p99, in the order of stolen cores |
|---|---|
| 794c98bf | 12 (0.1), 23 (0.1, cold), 13 (0.2), 13 (0.6), 19 (0.6), 19 (0.8), 27 (1.3), 47 (2.3), 23 (2.4), 65 (5.5) |
| The small heaps | 19 (0.9), 18 (1.2), 24 (2.2), 25 (2.5), 44 (2.6, cold), 34 (4.9) |
| The same build with the release's heaps and cache | 28 (3.3), 30 (3.6), 50 (7.0) |
| With the rule below | 30 (0.5), 29 (1.3), 70 (6.0), 201 (12.4) |

"Cold" is a machine's first run. Within one run, the first stolen core added about 28% to a half second's median, and 41% to its p99. One bad half second sets the p99 of so short a run.
The host took more from the newer build in the first six pairs, and we suspected the build. In the next six pairs it was three each.

## The rest was two workers that collected together

A worker had 275 MB live, and was meant to have 340 of room. But a goal rose only once half of its room was gone, so it had as little as 275. It then passed over one turn, and was nearly full at the next.
An outage allocates 200 MB in a second on every copy. In both quiet runs two workers collected at once then, and that second had a p99 of 38 and 40, where the release had 19 to 31.

## Faults made memory that nothing needed

Two short cycles at a high rate earned room for four seconds of that rate, which was touched at once and kept for two minutes. A follower that served a returning worker allocated 1 GB/s for half a second, and went from 300 to 1,400 MB with 170 live.
A node that had just started needed only one such cycle, since its first counted the arena's addresses as garbage.

## The rule

A node's rate earns room once it has lasted four seconds. A worker gets room for eight seconds, as in the release, and a goal rises once a quarter of its room is gone. A replay keeps the old rule, as it does nothing but catch up.

| | Calm, GB | With faults, GB | Route p99 with faults; the longest route |
|---|---|---|---|
| 794c98bf | 7.7 to 8.3 | 10.9 | 22; 64 (0.1) |
| The small heaps | 4.8 to 5.4 | 9.7, 9.9 | 58; 129 (3.1), 89; 216 (3.8) |
| Only the four seconds | Not run | 6.5 | 33; 104 (0.8) |
| That, and no such room for journal nodes | 3.8 | 5.6 | 46; 103 (1.3) |
| **The whole rule** | 5.3 to 5.8 | 7.7, 6.6 | 30; 94 (0.0), 25; 62 (0.1) |

The run with 7.7 GB went on to pass all checks. In the two quieter calm runs, no slow route met a worker's collection, where 43 and 81% had met one worker's. **The p99 itself has not been shown to gain:** the host spoiled a second of each.
The fourth row meets the aim of 4 GB, but its leader collects twice a second, and every route passes the leader. We chose the route.

## A smaller loss remains, and is not traced

On a quiet host the median is 7.5 to 8.1 where the release has 6.4 to 7.1, and calm seconds' p99 is about 2 ms higher. In one pair of `stream --scale 4`, the medians were 25 and 16, on 22.7 and 20.7 cores, with equal p99s of 110.
The probe ran only in the newer build, and may be part of that. The newer build also allocates a tenth more at a quarter of `stream`, in its journal nodes, so they are the place to look. It was [an extra hop](the-extra-hop.md).

## No setting is worth changing

Runs of each setting had [decided nothing](tuning-the-route.md), as hosts differ more than settings. So every process drew all settings anew each half second, from the clock, and a regression on the settings and the stolen cores gave each one's effect by itself.
These are single runs without events: 64 s at the usual load, and 40 s at `--scale 2.2` without checkpoints.

| Change in % of the median; of the p99 | The usual load | 2.2 times |
|---|---|---|
| *Standard error* | *2; 7* | *4; 7* |
| A heavy lane's beat of 0.3 ms, or 1, for 0.6 | -2; -12, or +3; -4 | |
| A beat of an eighth of the queue, for a half | | -2; +6 |
| Half as many offers; accounts 0.4 ms apart | -1; -1, and +1; -5 | |
| A goroutine for each 0.2 ms of shards, or 0.8 | +2; 0, or +2; -1 | |
| Outputs wait 0.25 ms for other shards, not 0.8 | -2; -10 | 0; +3 |
| One goroutine makes all writes; or those up to 512 KiB | +3; +13 | +6; +10 for the latter |
| No [trickled writes](trickled-writes.md) | +1; -2 | |
| Kernel time slices of 0.1 ms for journal nodes, or workers | +3; +2, or +2; +1 | |
| Three threads for a journal node, not six | +7; +16, and 0.7 cores fewer | |
| Fewer threads for a worker (6 and 7), or more (14 and 16), than 9 | -3; -4, or 0; +7 | -4; +2, or +8; +17 |
| Busy cells leave later; shards yield; longer slices | | +1; 0, +4; +7, and +4; +5 |

## Profile-guided compilation is not used

A profile of journal nodes and workers under `corvane` and `stream` took 3 to 5% off a replay's processor time, in three pairs that each shared a core, with the same hashes on amd64.
But the standard library and every dependency are then compiled a second time: 545 processor-seconds and 1.2 GB of cache from nothing. Inlining also decides what is fused, so the checks of hashes would need that again for each architecture.
A profile for releases alone would ship code that the tests never ran. No aim is within 4%.

To try it again, send `SIGUSR1` to each node of a benchmark with `--dir`, and merge the files: `go tool pprof -proto $(find DIR -name cpu.prof) >cmd/reprise/default.pgo`.

That replay's profile did show [a quadratic copy](bugs/reading-a-stripe-copied-it-for-each-block.md) in reading archives. A replay from a running cluster is no faster.

## What stands in the way

| Of | Obstacle | Measured |
|---|---|---|
| A p99 of 10 ms | A linked route visits the workers three times, and waits for a beat and a vouch in each. | Those take 0.45 and 1.4 ms at the median. The routes' median is 7.6, and a quiet second's p99 is 10 to 15. |
| 10 cores | Most cost follows the entries, and not the messages. Fewer entries are slower routes. | Journal nodes take 6.4 cores, and 6.6 at 2.2 times the load. Workers take 8.6 and 14.1, so about 4 of theirs are fixed too. `mix` is a third of a worker, and no other function has over 6%. |
| 4 GB | Room for garbage | 1.4 GB are live. See the table above. |
| 15 and 50 ms with faults | In a run of 20 s, the killed worker returns as the outage begins, and its catching up has several nodes collect. | Those 0.3 s have half to three quarters of the slow routes. The seconds of the slow follower and of the leader's death have 13 to 14. |
| 50 ms at 2.2 times the load | It is met without events and checkpoints, barely. The leader's collections come next. | The p99 is 45. Half of the slow routes meet one of those, which take 45 ms. The leader's thread is 66 to 74% busy, and the busiest shard up to 80%. |
| The same at 2.5 times | The processors, in bursts, since all copies get each feed at once. A checkpoint then tips it over. | With 23 busy and 2 stolen, the workers' threads waited for 11 more. One run, with its settings varied, fell 8 s behind after the periodic checkpoint. |
| The same at 3.3 times | The processors | 28 are busy and 1 stolen. Once behind, workers copy their inputs out of the feed, hold twice as much, and mark for 300 to 400 ms. |
