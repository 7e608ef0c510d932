# Workloads far from the public three

Any file that validates is a legal workload, and we had run only three. So we wrote twenty, each pushing one direction
([the list](measurements.md#other-workloads)), and fixed what failed. No answer was ever wrong and no replay diverged. What failed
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

For the third we first added `book(..., at_least=)`, which takes a shorter, earlier window. But the format calls a reservation `window_ms` long, and a
check that passes because the workload was changed is not the format's check. [Movable windows](movable-windows.md) replaced it, and made the first
fix needless. The table at the end of this page is from before that.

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

## Random workloads

Twenty files cover only what we thought of. `workloads/draw.py` draws legal ones, favouring the ends of each range. They ran for 12 s each, on 14 processors with a load average of 50 to 170.
Of the first 30, four failed check 5: two for the hold below, one that passed later, on a quieter machine, and one whose jobs are aborted five times a second.
The next 30 ran with their node faults, and all passed. After the changes, 30 of 30 new ones passed without node faults.
Again no answer was wrong and no replay diverged.

| Found | Cause | Change |
|---|---|---|
| 6.8% idle, against 1.5% in logical time | A hold also kept back its devices' failures and returns, so a device that returned during one had no window until its end | They are reported on time: 1.6% |
| A route p99 of 33 s | A pipeline split so that every other hop crossed | [Runs of stages](spread-results.md#how-many-parts): 0.2 s |
| Out of memory with 70,000 windows of 20 ms (a file made by hand) | The job asked for no room for them | It does, and gets a part for each 32,768. With windows of 100 ms the file passes. |
| A seed over 2⁶⁴ was refused (by hand) | | Its low bits are used |
| A stall of 5 s | One journal node was paused 0.1 s after another had restarted, which probably still waited for both its peers | None; see [stale-disks](stale-disks.md) |

## Three hundred providers

`many-providers` with `--node-faults` had idled 43 and 87%, and we blamed its 900 proxied connections. They were 31% of the generator's processor time, but not the cause.
One run each, on 14 processors with a load average near 100, which is why any extra work shows:

| Run | Idle | Generator's cores |
|---|---|---|
| As it was | 69% | 1.8 |
| Providers sleep until their next result, not for 1 ms | 81%, 35% | 1.3, 2.0 |
| And no proxies, as its only fault is a kill | 32% | 1.0 |
| The same without its 500 replays | 19%, 16% | 0.9, 1.0 |
| The same without its 1,500 readers, but with the replays | 0.5% | 0.7 |
| With both, and readers that share 2,000 looks a second | 19% | 1.0 |

So the readers were the cause: each looked at the journal 20 times a second. A last run, at a load average near 60 and with cheaper commits, idled 0.4%.

## An agent that could not catch up

One agent with 35,000 windows a second (700 devices, 20 ms each) was once taken for silent on the busy machine, which is a fault that check 4 does not allow.
To force it, we made the generator share one processor with ten busy loops for 11 s. We did not see that fault again, but something worse: the agent never recovered, and the job ran out of memory for windows that were never closed.

Our first guesses were the heartbeat's place behind other mail, and windows closing one for each acknowledgement. With both changed, the run still did not end. A profile showed 92% of the time in
one loop. After each poll the agent looked through every window that had begun, and a driver that is behind catches up only 50 ms in a poll. So once a pass took 50 ms, each
pass was longer than the last, and the heartbeat waits for the pass.

| Change | Effect |
|---|---|
| A pass stops at the first window that the driver has not reached | With 100,000 windows waiting, 0.4 µs instead of 4.8 ms (`BenchmarkPollFarBehind`). The starved run passes all checks, with no idle time. |
| Any message sends a heartbeat that is overdue | An agent that is working through its mail is heard. One whose driver hangs is still found silent, which a heartbeat on a thread of its own would hide. |
| A heartbeat asks for nothing while changes arrive without a gap | A slow agent is not sent its backlog again by three replicas |
| Closed windows are forgotten at each heartbeat, not at each update | That search also grew with the lag |
| One epoch for all the windows that wait to close | Taken out again, as it had not helped |

Only the first was shown to matter in that run. The next three remove, by reading, other ways for lag to feed on itself.

## Lanes

One lane became the default, so we ran pairs side by side, at a load average of 30 to 75. Each figure is one run, or two.

| Workload | Route p99 with 1 lane, ms | With 4 | Cores with 1 | With 4 |
|---|---|---|---|---|
| `heavy-work` | 689 | 1,015 | 3.0 | 3.1 |
| `big-payloads` | 291 | 276 | 1.7 | 2.2 |
| `big-state` | 41 | 34 | 1.8 | 2.4 |
| `tiny-jobs` | 731 | 582 | 3.9 | 4.7 |
| `one-huge-job` | 343 | 384 | 2.7 | 3.5 |
| 105 MB/s of results, one run after the other | 23, 10 | 12, 12 | 4.0, 4.3 | 6.1, 6.2 |

More lanes cost cores and gained nothing clear. We were about to leave bytes out of the sizing when two of 40 new random files fell 30 s behind. Both
pass about 60 KB between a job and its service, thousands of times a second, and every such message is journaled. The benchmark now counts those bytes, at the 25 MB/s a lane that the operations guide names.

| Seed | Bytes | 1 lane, beside other runs | 4 lanes, beside other runs | 4 lanes, alone |
|---|---|---|---|---|
| 415 | 480 MB/s | 49% idle, p99 36 s | 29%, 15 s | 14%, 17 s |
| 409 | 310 MB/s | 2.6%, 31 s | 2.6%, 27 s | 0%, 2.9 s |

So lanes helped one of the two, and sharing the machine and its disk hurt both. We did not run them alone on one lane, or find which resource ran out.

## Still open

- Check 5 fails if the busiest devices' holders are interrupted more than two or three times a second; see [movable-windows](movable-windows.md#a-shorter-lead).
- It also fails when a file's bytes overload the cluster, as seed 415's do.
- A process that is not scheduled at all for 5 s is silent, however busy it would have been.
- Limits that a legal file can still pass: a payload of 4 MiB, a step of 2 s, 16 GiB in one part, and 65,536 reservations in a job of one or two processes.

## After the first fixes

[The measurements](measurements.md#results) have later figures. One run each, at commit `f0b0783`, two at a time. All six checks passed in each. They also passed in each with `--node-faults`, in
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
