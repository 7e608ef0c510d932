# The seeded runtime and its disk

## Problem

Most lost-write bugs need a crash between a write and its sync, or between a sync and the message that depends on it. Actors
call the disk in straight-line code, and the simulator has one thread. A handler that runs to its end cannot be
interrupted, so the obvious simulator crashes only between handlers, where everything is already synced, and finds nothing.

## Options

| Option | Why not, or why |
|---|---|
| A goroutine or coroutine for each actor, parked inside disk calls | A switch for every operation, and parked stacks to unwind at each crash |
| An asynchronous disk interface | Production code would be shaped by the simulator |
| Panic out of the Nth disk call | Gives crashes, but no slow disks, and deferred calls would still write |
| Let the handler run ahead, and undo (chosen) | One thread, ordinary code, and a crash can land anywhere |

Only the last was built. Each disk operation moves the actor's own clock ahead of the run's. The disk notes when each change
was made and when a sync finishes saving it, and a send leaves at the actor's own time. A crash at time T undoes changes made
after T, treats syncs that end after T as not done, and drops sends that had not left. Then each file's unsynced changes are
all lost, all kept, kept up to any byte, or kept by random 512-byte sectors; folder changes likewise.

The price is that another actor of the same node can see, through shared memory or the disk, a write from the near future.

## Checks

- `TestCrashLandsBetweenWriteAndSync` runs a store that acknowledges after its sync and one that acknowledges before, on 200
  seeds each. The first must lose nothing, and the second must be caught.
- `TestSeedRepeats` compares checksums that cover every delivery's time and every remote message's bytes. So an actor that
  lets map order decide what it sends shows up as a seed that does not repeat.
- Remote messages go through the live runtime's own encoder and size limits, and workers and agents can be reached only
  after they have dialled. Shared pointers and impossible connections would otherwise work here and fail on sockets.

## Speed

A timer, two encoded messages, a write and a sync take 1.9 µs and 4 allocations (`go test ./internal/platform/actor/simnet -bench .`,
one core of a shared EPYC). The event heap holds only times and slot numbers, so sifting needs no write barriers.
