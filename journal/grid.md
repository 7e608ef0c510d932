# Keeping the grid's work small and bounded

The grid is one thread that every epoch passes through, on every control replica and on the critical path of replay. It is sized for
50,000 jobs, 300,000 reservations and 1,350 devices.

All that is ever listed or saved lies in B-trees (`tidwall/btree`), which gives one order without sorting and keeps map iteration
out. Reservations expire from a heap that supports removal, since leaving released ones in it would let a book-and-release loop grow
it for a year. A ledger is a sorted slice of holes: a busy calendar has few, however many windows it has.

At that size, on an AMD EPYC whose 32 cores were mostly busy with other work (`go test ./internal/grid -bench .`):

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
