# The extra hop, and what else this release had added

## Problem

`corvane` seemed [slower than in 794c98bf](room-for-garbage.md#a-smaller-loss-remains-and-is-not-traced): half a millisecond at the median, and a core more.

## Method

Both builds ran `bench --journals 5 --replicas 5` in turn, on three machines of 32 virtual cores, and were stopped before the checks. A script read each node's time and system calls from `/proc`, and `SIGUSR1` took profiles.
Times are in ms, and the cores that the host took are in brackets.

## The cause

Without events, the loops' median was 6.9, 6.9 and 7.5 where the release had 6.3 twice (0.1 to 0.2). But the streams' was 3.4 to 3.8 against 3.5, so the loss lay in the two further visits of a linked route.
Profiles showed next to nothing, and the counts showed it at once: the leader made 16,000 writes a second in place of 21,000, and followers made up the difference.

[The rule for wide lanes](wide-lanes.md) took every link for a gigabit, even within one machine. At 27 MB/s that left the leader room for one worker, so followers fed the other two, a hop later. A stream waits for its commit, which hid that.
On one machine the leader again feeds the workers that get whole entries in any case.

| `corvane` for 12 s, on one machine | Release | With the hop | Without it |
|---|---|---|---|
| The loops' median | 6.5 (0.0), 6.7 (0.1) | 6.5 (0.0), 6.7 (0.1) | 6.5 (0.1), 6.4 (0.0) |
| That, less the streams' | 3.0, 3.1 | 3.2, 3.3 | 2.9, 3.0 |
| A vouch's median | | 1.3, 1.3 | 1.2, 1.0 |
| Route p99 | 17.5, 14.1 | 12.2, 13.4 | 14.7, 12.4 |
| The leader's cores | 3.0, 2.9 | 2.7, 2.8 | 2.9, 2.8 |
| Packets a second | 39,100, 38,900 | 41,600, 41,500 | 39,500, 40,400 |

So **the hop cost about 0.3 ms, and its end shows no gain in the p99.** A third run of each lost four to six cores, and had a p99 of 33 to 39.
The hop also spares the leader. At `stream --scale 4` the medians were 12.7 (0.1) and 21 (0.5) with it, 13.7 (0.1) and 27 (1.1) without, and 23 (0.1) and 23 (1.2) in the release.

## The services' copies

The only new cost in a worker's profile was the copy that [lets a call fail alone](failed-calls.md), with about 5% at a tenth or a third of the load. At the full load, where the copy was already put off, it had 1.6%, over half of it in giving up.

| Change | By itself |
|---|---|
| A copy that is too large words no error, and its record is used again | The cluster made 7% more allocations than the release, and now 1%. Cores and waits show nothing. |
| [A large array is copied only if that is needed](failed-calls.md#the-copy-that-is-put-off) | `BenchmarkFleet/corvane-whole` takes 3 to 4.5% less, in three pairs that shared a core. One run of the cluster showed no gain, as services that busy make few large copies. |

## Result

With the first two changes, for 16 s:

| | Aim | Release | Now |
|---|---|---|---|
| Stolen cores | | 0.1, 0.1, 0.6 | 0.1, 0.2, 0.4 |
| Median route | | 6.4, 6.3, 7.2 | 6.4, 6.7, 7.1 |
| Route p99 | 10 | 12.7, 11.9, 13.8 | 11.5, 11.9, 14.5 |
| Cores | 10 | 15.8, 15.0, 15.4 | 15.2, 15.4, 15.6 |
| Memory, GB | 4 | 8.0, 8.1, 7.8 | 5.1, 5.2, 5.2 |

**It is as fast as the release, and no faster. All three aims are missed.** The extra core was not seen: in every series, the two builds' ranges overlapped.

## Wrong guesses, and what was not kept

| Guess | Outcome |
|---|---|
| The new rule for the beat | Its bound on jitter is over 4 ms at this load, and the beat about 0.6. It may explain why a tenth of the load, on four starved cores, made half as many packets again. |
| The smaller heaps and cache | With the release's, the median was 6.9, as without, on 7.5 GB. |
| The benchmark's new measures | The floor runs only with `--floor`. The generator takes 1.8 cores in both builds, outside the cluster's count, and the stages are not among the profiles' differences. |
| Couriers are a hop too | Without them the medians were 6.8 (0.5) and 7.2 (0.7), on 15.6 and 15.8 cores. |
| The spare segment's zeros make large pages, which each sync must walk | A write and sync of 17 KB took 92 to 130 µs of processor time over zeros in pieces of 4 to 256 KiB, and 81 to 91 with direct I/O. |
| Workers can do with room for 4 s of garbage | **4.2 GB,** with a p99 of 11.9 (0.2) and 13.1 (0.2). But the outage's second had 26 and 27, against 20, 21 and 42. Two runs do not outweigh [the collisions seen before](room-for-garbage.md), so the room stays. |

## What stands in the way

| Of | Measured |
|---|---|
| 10 cores | Workers take 9, of which the cells have 6 and the workload's own `mix` 2. Of all processes' time, 29% is in system calls, and over half of that in waking threads and switching to them. No allocation site has a fifth of a node's garbage. |
| A p99 of 10 ms | A calm second has 9 to 13, and the outage's 20 to 42. One stolen core adds a millisecond to the median, and five double it. |
| A quicker replay | `mix` is 41% of it, the rest of the interpreter 24%, and no other function over 3%. |
