# Keeping the grid's work small and bounded

The grid is one thread that every epoch passes through, on every control replica and on the critical path of replay. It is sized for
50,000 jobs, 300,000 reservations and 1,350 devices.

All that is ever listed or saved lies in B-trees (`tidwall/btree`), which gives one order without sorting and keeps map iteration
out. Reservations expire from a heap that supports removal, since leaving released ones in it would let a book-and-release loop grow
it for a year. A calendar is a set of holes: a busy one has few, however many windows it has.

At that size, on an AMD EPYC whose 32 cores were mostly busy with other work (`go test ./internal/core/grid -bench .`):

| Work | Time |
|---|---|
| An empty epoch | 0.3–0.5 µs |
| An epoch with 135 bookings and as many expiries, encoding the inputs included | 1.1–1.8 ms |
| An outage that revokes 3,336 windows | 9–13 ms |
| Save (19 MB) | 69–76 ms |
| Load | 480–490 ms |

Saving first took 92–145 ms, and we expected protobuf to be the cause. It was a sixth. A quarter was the first touch of each
reservation, one cache miss at a time between varints. Copying a part's reservations before encoding them, and not following pointers
into each job's spec, gave the figure above. We did not try keeping each job encoded, since at this load every job books every few
seconds and would be stale by the next checkpoint. The pause holds up markers, not messages.

## Bounded decisions

A marker and its decisions are one Raft entry, and a flood of requests or 500 large submissions would overflow it. Refusing does not
bound anything, since a refusal is a decision too. So there are three budgets for an epoch.

- Programs: 24 MiB. Later submissions wait before they are admitted. Admitting them and delaying only the start would let a
  client's first message reach a cell that does not exist yet.
- One cell's answers: 2 MiB. The rest wait in order, and only the first order to stop overtakes them.
- All answers: 16 MiB. This one depends on other jobs and on faults, so it is a stated limit of containment. It takes eight cells
  flooding in one epoch, or several hundred thousand answers at once.

## What the hash covers

Records describe each grant and revocation, but not, say, the links in a start. Instead of a record type for each decision, the
grid logs one checksum of each cell's decisions in each epoch. No decided byte can change without the epoch's hash changing.

## Forgetting

Ten minutes of ended jobs is about 500,000 at ten times `corvane`, with their results. So ended jobs are capped at 32 MiB, and only
the request id, at 32 bytes, is always kept for the ten minutes. A late retry still finds its job's id, and the history has the rest.

## Ten and fifteen times the load

At ten times `corvane` a seal took 2 to 3 ms on a cluster, and the outage's took 200 to 300. The benchmark above was too kind: its outage revoked 3,336
windows, and the real one revokes ten times that. `speed_test.go` now plays 33,000 or 49,500 jobs with churn, and takes one provider of six down.

These are a thread's processor times in milliseconds, before and after side by side on nine free cores. A machine at a load average of 90 gave about the same.
The later code also moves windows, which is a sixth of its ordinary seal.

| Work | Before | After: until the markers leave | After: the rest |
|---|---|---|---|
| ×10, 90 bookings and 5 replacements | 1.50 | 0.87 | 0.07 |
| ×15 | 2.45 | 1.44 | 0.14 |
| ×10, an outage of 33,456 windows and 6,828 jobs | 187 | 53 (38 to 58 in other runs) | 10 |
| ×15, of 49,854 and 11,685 | 326 | 94 (58 and 80 in others) | 18 |
| ×10, 256 replacements | 22.8 | 11.8 | 1.4 |

The aims were 0.5 and 30 ms. **Both are missed.** We expected encoding to be the cost, and it was the smaller half. The rest was cache misses.

| Change | Why |
|---|---|
| `Decide` returns the decisions, and `Report` does the rest after the markers have left | Schedules, job notices, checksums and all records but reservation events were on the markers' path |
| A heap of devices in place of a heap of all reservations | Comparing two reservations was two misses, at each of 17 levels. A device's windows end in order. |
| Maps beside the trees of jobs and devices | Finding a request's part was a seventh of a seal |
| Reservation events packed by hand; grants and fault notices without their oneof | Protobuf encodes a oneof by reflection |
| A changed job is copied shallowly, and encoded only when it is saved | Each was cloned and encoded at every change |
| One pass over a fault's jobs | Two passes fetched each from memory twice |
| A grid host tells only the gateway beside it of changed jobs | It encoded an outage's jobs for five gateways, on the grid's thread. See [gateway](gateway.md#who-tells-a-gateway-of-jobs). |

### Twenty and thirty-three times

At ×20 the thread was 40% busy in calm. We recorded 14 s of that control lane, with an outage (66,000 jobs, 1,800 devices), and played it to the grid alone.
A booking and its expiry took 11 µs, nearly all of it cache misses. A quarter was the AVL trees of spans, each step of which was two misses.

| Change | Deciding the 14 s, each beside the one before |
|---|---|
| Huge pages for the heap (not kept) | 5.7 to 5.2 s |
| One wide B-tree for a device's windows and for sets of spans, with nodes inside their parents. It replaces the second tree of windows that may pass others. A part's few windows lie in a list, and become a tree past 64. Only devices with outages are visited for them. | 5.1 to 3.5 s, not side by side |
| Reading ahead in batches of 32, so that misses overlap; the list inside its part; grants packed by hand | 3.1 to 2.8 s, and calm seconds from 145 to 105 ms |

Reading ahead had been tried before, and was lost in the noise while the trees were most of the misses. Every record, decision and checkpoint of the recording is unchanged.

These are a thread's processor times, in three alternating runs at a load average of 50 to 100:

| Deciding | Before | After |
|---|---|---|
| The recording, in s | 8.3, 7.6, 7.1 | 3.4, 2.9, 3.2 |
| An ordinary epoch at ×33, in ms | 5.0, 5.3, 5.5 | 2.0, 1.9, 2.0 |
| An outage that reaches 28,813 jobs at ×33 | 157, 261, 152 | 84, 112, 106 |
| 256 replacements at ×33 | 25, 23, 22 | 12, 13, 12 |

We did not split the grid by device. Quotas, groups, scopes and the order of records tie an epoch's requests together, and calm work now fits one thread
three times over at ×33. The outage's own epoch is what it would still help. Decoding, `Report` and the markers' encoding are a quarter of the thread, and are still on it.

### Checkpoints

All hosts save at the same seal, so none can cover for another, and markers stopped for the whole save: 0.6 to 1 s of processor time at ×33, shared among the cores.

| Option | Fault |
|---|---|
| A second grid that only saves | Doubles the work and the memory |
| Keep each job encoded | Every job books every few seconds |
| Copy the state, and encode the copy elsewhere | The copy has the same cache misses |
| Encode in steps between epochs, and a job just before it changes (chosen) | Needs a call before every change |

We had rejected the last one, because a missed call gives a wrong checkpoint on which all hosts may agree. So the tests run each epoch of the transcripts and the random lanes during a save that has
not yet taken a step, and compare it with one made at once. That found every one of 15 calls missing but two, for deferred answers, which now have a test of their own.
The longest step took 1.5 to 12 ms at ×33. With a million freed windows on one device, packing those took 85 ms at the start, so its sets are frozen and packed in steps too, which leaves 11 ms. The price is that the epoch's hash waits for the save, which now has one core.

### What waits for a late grid

No input waits for the next marker. A late grid only makes the present epoch longer, and results, messages and crossings go on in it.

| Waits | For | Can it be avoided? |
|---|---|---|
| Bookings, starts, timers and fuel | The marker | No |
| A fresh window's results, and a new job's first messages | The marker that tells the cell of them | No. The agent and the client hold back only those. |
| A crossing, and later ones from the same worker to that lane | Its sender's epoch, in a lane that is behind the sender's | No. Placed earlier, it would be received before a checkpoint and sent after it. |

So unrelated jobs are delayed by the lanes' drift, and not by the grid's lateness. Drift came from markers of very different sizes, which carried programs
([short-starts](short-starts.md)), and from markers that waited for the end of the host's turn. We did not measure it again.
