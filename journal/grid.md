# Keeping the grid's work small and bounded

The grid is one thread that every epoch passes through, on every control replica and on the critical path of replay. It is sized for
50,000 jobs, 300,000 reservations and 1,350 devices.

All that is ever listed or saved lies in B-trees (`tidwall/btree`), which gives one order without sorting and keeps map iteration
out. Reservations expire from a heap that supports removal, since leaving released ones in it would let a book-and-release loop grow
it for a year. A ledger is a sorted slice of holes: a busy calendar has few, however many windows it has.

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

Reading ahead in batches of 32, so that misses overlap, gave 0.75 and 0.89 ms against 0.89 and 0.95, and 40 and 42 against 51 and 38 for the outage. That
is within the noise for 80 lines, so it is only [a patch](experiments/warm-grid.patch). Sorted slices in place of the small trees would save misses, but
a part may hold 65,536 windows and release them in any order, which would stall the grid for seconds.

### Checkpoints

All three hosts save at the same seal, so none can cover for another. Saving a little in each epoch, and a job just before it changes, needs a hook at every
change; one that is missed gives a wrong checkpoint on which all hosts agree. Instead the jobs are saved in steps of 1,024, on all cores. The markers of the
checkpoint's own epoch leave first, and the next ones still wait. At ×10 that is 47 ms on nine cores, against 119 before. On one core it is now 151, as changed jobs are encoded here.

### What waits for a late grid

No input waits for the next marker. A late grid only makes the present epoch longer, and results, messages and crossings go on in it.

| Waits | For | Can it be avoided? |
|---|---|---|
| Bookings, starts, timers and fuel | The marker | No |
| A fresh window's results, and a new job's first messages | The marker that tells the cell of them | No. The agent and the client hold back only those. |
| A crossing, and later ones from the same worker to that lane | Its sender's epoch, in a lane that is behind the sender's | No. Placed earlier, it would be received before a checkpoint and sent after it. |

So unrelated jobs are delayed by the lanes' drift, and not by the grid's lateness. Drift came from markers of very different sizes, which carried programs
([short-starts](short-starts.md)), and from markers that waited for the end of the host's turn. We did not measure it again.
