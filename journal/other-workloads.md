# Workloads far from the public three

Any file that validates is a legal workload, and we had run only three. So we wrote twenty, each pushing one direction
([the list](../docs/bench.md#other-workloads)), and fixed what failed. No answer was ever wrong and no replay diverged. What failed
was idle devices, memory that the job had not asked for, and one checkpoint that never ended.

All runs were on a 32-core machine at a load average of 40 to 100, with `GOMAXPROCS=4`. Waits and cores from it are inflated, and
are good only for telling tens of milliseconds from seconds.

## Idle devices

Check 5 allows 5% of results to be lost. It failed in four of the first fourteen, and we had expected it in none.

| Workload | At first | Finish, then submit; claim again | And `at_least` |
|---|---|---|---|
| `long-windows` | 16.4% | 7.0% | 3.7% |
| `unreliable` | 7.2% | 7.5% | 5.2%, 4.7% |
| `shocks` | 6.1% | 3.5% | |
| `hot-service` | 5.2% | 6.2% | 3.2% |

There were three causes.

1. The generator finished a job and submitted the next at the same time. If the new bookings came first, they went to the back of
   the queue, and the released windows stayed empty. It now finishes first, which adds a commit to the submit wait.
2. A claim that was placed while its device was down, and missed, became a booking. So a 1 s outage idled a device with 5 s windows
   for 7 s. It now claims again.
3. A granted window never moves, so a job that ends in mid-window leaves a gap that no whole window fits. That costs half a window
   for each lifetime, and the format allows lifetimes of four windows.

For the third we considered moving the next window forward, which gives up what makes the calendar blind to faults, and letting a
finished job keep its window, which only renames lost results as rejected ones. We added `book(..., at_least=)`, so that a job can
say that a shorter, earlier window is of use to it.

The format calls a reservation `window_ms` long, so **using it is a liberty**. At first the benchmark took it by itself, for any class
that would otherwise leave over 1% in gaps, and that included most of `small`. But a check that passes because the workload was changed
is not the format's check. It now needs `--short-windows`. Without that flag the middle column stands: three of these workloads fail
check 5. The other runs on this page were made with it.

What remains is the lead of 50 ms and two or three epochs, for each holder that ends and each device that returns. The lead also
covers the agents' clock skew, so we left it. A workload in which that happens to a device more often than every 2 s or so will
still fail, and `unreliable` is at the edge.

## A checkpoint that never ended

`one-huge-job`, once split, waited two minutes for its first checkpoint, while every epoch was verified. Polling the placement showed
nearly all 32 shards changing workers every few seconds, on an idle cluster. Idle shards moved at once whenever the workers' loads
differed, because such a move was thought free. With megabytes of state it is not: the new copy's start was load, which moved the next
shard. An upload takes 15 s and starts over with each new keeper, so none finished. Idle shards now move only to even out the
counts. The placement then stood still, and the checkpoint took 15 s.

Uploads also sent one window of 512 KiB for each tick, which is 2 MB/s on an idle cluster. They now go on with each answer. A
checkpoint of 20,000 jobs went from a median of 21.3 s to 15.5 s.

## The rest

| Workload | What happened | Change |
|---|---|---|
| `fat-fanout` | Out of memory: the job asked only for room for its state | It counts messages in flight |
| `backlog` | A held result was rejected as `mailbox_full` | It counts the longest backlog |
| `many-devices` | The agent was refused, at a limit of 4,096 devices | 16,384 |
| `tiny-jobs` | The run was given up. The generator's agents lost their connections, as thousands of open calls starved its process. | At most 2,048 replacements at once |
| `one-huge-job` | Passed in one part, with a p99 of 1.2 s and a job replay of 20 s | Wide jobs get a part for each 32,768 processes: 0.38 s and 3.4 s |

## Still open

- `backlog` is at the edge of check 5. It idled 4.5%, 6.3% with a node fault, and 8 to 10% as a class of another file, which failed.
  A cell takes its inputs in order, so while it works off 6 s of them, it is late to learn
  that its windows have ended, and its 0.6 s of queue runs dry. A program can hold a longer queue, but the workload fixes that.
- Every job's start carries its program through a data lane. 30,000 tiny jobs wrote 730 MB to each journal node before the clock
  had run for long, and their whole-grid replay runs at about real time.
- `many-providers` with `--node-faults` passes, but idled 43 and 87%. Its 900 connections then go through proxies in the generator's
  process, which we suspect and did not confirm.
- Limits that a legal file can still pass: a payload of 4 MiB, a step of 2 s, 16 GiB in one part, and 65,536 reservations in one part.

## After the fixes

One run each, at commit `f0b0783`, two at a time. All six checks passed in each. They also passed in each with `--node-faults`, in
`node-faults` itself (longest stall 251 ms), and in `soak`; most of those runs were a few commits earlier.

| Workload | Messages/s | Route p99, ms | Idle | Cores | GB | Replay speed-up |
|---|---|---|---|---|---|---|
| `backlog` | 23 | 5,102 | 4.5% | 1.9 | 2.1 | 1.5 |
| `big-payloads` | 109 | 171 | 1.3% | 2.0 | 1.9 | 11.6 |
| `big-state` | 1,080 | 260 | 2.2% | 2.2 | 9.7 | 1.7 |
| `deep-fanout` | 99,874 | 26 | 1.1% | 1.9 | 0.7 | 5.7 |
| `fat-fanout` | 784 | 1,222 | 0.4% | 2.9 | 5.3 | 3.1 |
| `heavy-work` | 450 | 480 | 1.8% | 3.4 | 0.4 | 1.1 |
| `hot-service` | 40,296 | 86 | 4.0% | 4.9 | 1.0 | 3.9 |
| `idle` | 4 | 13 | 0.0% | 1.4 | 0.4 | 161.5 |
| `long-windows` | 3,421 | 13 | 3.6% | 2.6 | 0.5 | 51.9 |
| `many-devices` | 2,570 | 45 | 1.5% | 3.4 | 1.2 | 7.5 |
| `many-providers` | 1,468 | 123 | 0.7% | 7.4 | 1.5 | 12.6 |
| `one-huge-job` | 24,066 | 268 | 0.3% | 5.4 | 6.0 | 3.7 |
| `shocks` | 15,768 | 305 | 0.6% | 3.4 | 0.8 | 28.3 |
| `short-windows` | 7,978 | 16 | 1.0% | 4.9 | 1.1 | 6.9 |
| `skew` | 47,538 | 314 | 1.3% | 4.1 | 2.5 | 5.1 |
| `telemetry` | 8,419 | 106 | 1.9% | 5.2 | 4.8 | 18 |
| `tiny-jobs` | 5,218 | 866 | 1.8% | 6.6 | 8.9 | 1 |
| `unreliable` | 2,128 | 37 | 4.7% | 4.0 | 1.1 | 10.6 |

`idle` costs 1.4 cores for four messages a second. One input a second is enough to keep the seals coming every 10 ms.
