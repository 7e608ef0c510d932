# The cell

A cell must give the same bytes however it is driven, stop any program, and cost well under a microsecond a message.
Figures are from an AMD EPYC machine that was also running other work, so they are noisy; ranges are over runs.

## What is a step's "send"?

A failed step must leave nothing behind. Undoing was ruled out on paper: a reply or a command cannot be recalled from the
sink. So host calls only append to a list of effects, which is applied when the step blocks. Spawns, bookings and `listen` had
to become effects too: otherwise an input that arrives while a step is paused can reach a process that may never exist.
Telemetry is written at once, since what a process emitted just before it failed is what a researcher wants to see.

`recv` ends a step even when mail is waiting. If it did not, one bad message would undo the answers to all the good ones
before it, and which ones would depend on how full the mailbox was.

## Fuel that ignores markers

An idle cell is shown no markers, so a refill per marker would depend on who was looking. The allowance is a token bucket
whose earnings are a difference of whole microseconds times the millicores, which adds up exactly over any split of the
time. A test gives one loop 2.1 s as 1, 7 and 1,000 markers, and it uses the same 15.3 M fuel to within 1,000.

Two rules follow from slicing, and neither is obvious:

- A host function must pay through the VM. Fuel that only the cell counts is noticed when a slice ends, so the pause would
  land wherever the worker happened to cut.
- Any other reason to pause must be checked at a point that the program fixes. Fuel alone does not bound a block: a burst
  of 1.5 G fuel buys about a gigabyte of array telemetry. So an epoch pauses at 16 MiB, checked after each `emit` and each delivery.

The limit per step (2 G fuel) turns an endless loop into a fault. An endless exchange of messages is not one: it cannot be
told from a server, so it is only throttled. Storms that grow end at the memory limit.

## Mailboxes

A count per mailbox would reject inputs of a healthy job after a provider releases held results, and would turn a local
storm into an endless stream of rejections, not a fault. So local messages count only against memory, and messages from
outside may fill half of it.

## One outcome for each command

A rejection for a failed command, followed by a message that tells the program, would be two records for one outcome. The
outcome is therefore always a message, and its delivery or rejection names the command. Commands have two numbers: the
program's id, given at the call, and the agent's, given when it is sent. With one number, a command that is held until the
grant and then refused as a domain breach would leave a gap, and the agent would wait for it for ever.

## Containment

Calls are numbered per link and carry no pid. With one counter per cell, a service would see how many other calls its caller
had made, which a fault can change. Windows lost to a program's own error are forfeited, not released, like those lost to a
device: released time would move outsiders' windows. The price is that only the job itself and heirs can use that time.

## How it is tested, and what the tests missed

A program that does everything at random runs against an erratic grid, agent and client. Its tape is then replayed from every
checkpoint with random slices, batches, late crossing bodies, one cell alone and an observer. 200 seeds gave equal digests
and checkpoints, and 800 passed the audit of outcomes. Save and load are one function over a two-way codec, so a field cannot be saved and not loaded.

That passed at the first try, which proved little, so nine bugs were planted:

| Planted bug | Caught by |
|---|---|
| Timer counter not saved; cell not saved before its next epoch | random replay |
| Timer ties not broken | random replay, transcripts |
| A booking's "no other device" flag not saved | transcripts, which restore after every epoch |
| Mailbox not rejected at exit; open commands dropped at the end | the audit of outcomes |
| Host call pays outside the VM; no pause check after a delivery; mailbox bytes not saved | **nothing** |

The wrong guess was that random runs reach every pause. They pause almost only inside long computations, and never fill an
epoch or a mailbox. Directed tests now catch those three.

## Speed

`go test ./internal/core/cell -bench . -cpu 2`. A message here is received, emits seven values, and is sent on; hashing is included.

| Benchmark | Time | Allocations |
|---|---|---|
| A client input | 570–890 ns | 2 |
| A hop between processes | 660–890 ns | 1 |
| A hop, spread over 4,000 jobs of 11 processes | 1,240–2,210 ns | 1 |
| A job's whole life, 11 processes | 33–54 µs | |

A hop is charged 655 fuel, close to its time. In its profile, running the program with its host calls takes 40%, building
the message struct 20%, SHA-256 8%, and the rest of the cell about 20%. Deliveries, numeric telemetry and sent records are packed
by hand; messages and block buffers are pooled by shard, not by cell, so idle cells hold none. The struct is the one allocation
left. With many jobs the cost doubles or more, presumably in cache misses, which is why each item of an input runs its whole route before the next.
Early trials put a whole handler at 1.3–2.0 µs, and SHA-256 at 18 ns per 32-byte record.
