# Wake-ups, not work, set the cost of a commit

## The problem

The baseline ran `corvane` on 16 cores, twice the target, and each commit on a route took 4.3 to 6.8 ms although a bare commit takes
0.75 ms. `small`, with 3% of the load, still took 3.4 cores in the journal nodes. So the cost followed the number of commits and not
of messages. In a journal node's profile, system calls were 28%, the scheduler 15%, and the lane's own logic 11%.

We first blamed the disk. Three writers at once, 32 KiB each, one run:

| Write and sync | p50 | p99 | CPU |
|---|---|---|---|
| Append (kept) | 627 µs | 1.3 ms | 220 µs |
| Preallocated | 510 µs | 1.0 ms | 149 µs |
| Direct I/O, appended | 480 µs | 1.2 ms | 165 µs |
| Direct I/O over zeros, which writes every byte twice | 274 µs | 0.8 ms | 78 µs |

That is at most 0.35 ms of 4.3. Then we timed a hand-off: on these virtual machines, a goroutine that is readied while its waker keeps
running starts 150 to 165 µs later, and costs 100 µs or more of CPU. An input passed about twenty such hand-offs for each commit: a
reader, an actor and a writer on every hop, and the log's writer in between.

## What we did

An actor that never blocks (a lane, the relay, a worker's manager, an agent) now runs on whichever goroutine brings it a message, and
short writes are made by the sender without waiting. Shards keep their own goroutines, since one long step would hold up a whole
connection. The first design claimed the receiving actor at the moment of sending. A sender that then blocked on its disk would have
frozen a lane, heartbeats included, so an errand is only a reminder that any goroutine may act on.

History is told of commits every 25 ms and not at each one. The nodes of a local cluster share the cores, in place of each taking
all 32 for its collector. The collector has a floor on its headroom.

## What each knob did

`corvane` without its events, 5 s, on an otherwise idle 32-thread AMD EPYC; three runs each, all after the change above.

| Variant | System cores | In journal nodes | Linked route p50 | p99 |
|---|---|---|---|---|
| Two lanes | 13.6–14.3 | 6.0–6.3 | 12.7–14.2 ms | 22–24 ms |
| One lane | 11.4–11.9 | 4.6–4.8 | 13.5–15.4 ms | 24–30 ms |
| One entry and one offer in flight | 12.1–12.5 | 4.9–5.1 | 16.3–18.8 ms | 27–31 ms |
| 4 threads a journal node, 6 a worker | 14.1–14.4 | 6.1–6.2 | 12.5–13.3 ms | 19–21 ms |
| 2 and 4 threads | 11.8–12.2 | 4.9–5.0 | 12.6–15.1 ms | 33–48 ms |
| 2 and 4 threads, one lane, one entry | 9.7–10.9 | 3.8–4.0 | 12.6–15.2 ms | 27–35 ms |

[commit-path](commit-path.md) continues this, and overturns two of its conclusions.

## What we got wrong

We expected the hand-offs to give back a third of the journal's CPU and 2 ms of each commit. They gave about a fifth of the CPU
(7.5–7.8 cores before, with events; 6.0–6.3 after, without) and no measurable latency: commits that are cheaper just come more
often, and Go wakes a spare thread for every network event whatever we do. Every variant that saves cores does it by making fewer,
larger commits, and pays in latency. On this hardware we found no setting with both 8 cores and a p99 of 20 ms.

The change also left the handshake's write deadline in force, which dropped quiet links after 10 s. The audit found it.

## Idle

An idle journal node used 5% of a core, with 1,600 thread wake-ups a second. The three entries of each idle epoch counted as a busy
lane, and every copy ticked at its own phase. Counting over a second and aligning the timers brought the wake-ups to 1,100–1,300,
and on a loaded machine made no difference to the CPU that we could measure. What remains is ten syncs and 170 writes a second.
Sealing less often than twice a second would cut that, but readers use the age of the last seal to tell a stale replica.
