# Running many cells on one feed

A shard holds up to thousands of cells, sees a marker every 10 ms, and must never hold a light cell behind a heavy one.
Taking the lane's inputs strictly in order would do exactly that, and showing every marker to every cell would cost
50,000 jobs five million visits a second.

So each cell has its own queue and its own place in the epochs. The shard keeps the markers that the slowest cell may still
need. A cell that leaves an epoch jumps to its next input, or to the first marker at or after its wake time, whichever is
sooner; a cell with neither waits in a heap. Which markers a cell sees is thus a function of its own state, and not of its
neighbours. "Complete through e" is the oldest marker that any cell still pins.

A marker in a shard of 10,000 idle jobs costs 390–680 ns, building the marker included (`BenchmarkIdleMarker` in
`internal/core/cell`, on a busy AMD EPYC).

## Decisions come with their marker

If a cell ran its due timers at the marker and took its decisions afterwards, a process could take a message in the epoch
of the fault that terminated it. So the shard applies both before anything runs, and needs to be given both before `Run`.
Tolerating a late decision would make the result depend on batching, rarely and silently; `Push` returns an error every
time instead.

## Checkpoints without a pause

Saving 1,000 jobs of 11 processes takes 7–15 ms (`BenchmarkCheckpoint`), most of a route's budget, and real state is larger. Saving all at
the cut would also mean waiting for the slowest cell. Instead every cell owes the checkpoint its state, and pays before it
enters a later epoch, or between other work if it is idle. Several checkpoints can be open at once. Cells are sorted by id
at the end, so the order of payment leaves no trace.

## Checkpoints without a burst

Every shard meets a checkpoint at the same instant. Each copy used to clone every piece and then join them, so the cluster
allocated four times its state within a few epochs, and both copies held the result until it was uploaded.

Saving all of corvane (120 MB) in one Set, into fresh pages, with the collector off. Three runs each, on a busy machine:

| | Processor time (ms) | Allocated (MB) |
|---|---|---|
| Before, each copy | 304 to 436 | 275 |
| The copy that uploads: pieces are never joined, and each chunk is gathered as it is sent | 210 to 265 | 139 |
| The other copy: pieces are hashed in one reused buffer | 159 to 171 | 4 |

The price is that a shard whose keeper dies during an upload skips that checkpoint. Three rules keep this rare and short. A state of up
to 64 KiB is kept by both copies. So is any state after a checkpoint that has not reached the lane. And a move waits for the keeper's upload.

Cells with mail pay for themselves, about 0.15 ms each in corvane. The idle ones were saved back to back, which on shared threads
is a queue in front of every route. They are now spread over up to 200 ms of logical time, or [900 if they are large](large-state.md), by which that epoch's hash is late.

| Not built | Why not |
|---|---|
| Shards checkpoint in different epochs | A replay of the whole grid needs one epoch that all have. |
| The other copy does not save at all | A damaged state would be uploaded without a comparison. |
| Reusing the last checkpoint's memory | It would be held all the time, to save page faults twice a minute. |

A cell still takes no input while it is saved, so one of 10 MB waits about 15 ms for itself.

## One type for each job

`Set` had 82 methods. The table of cells, the kept programs, late bodies, the checkpoints in the making and the state of its thread are now types of their own, and all that a worker
adds is on `Governed`, which replay never sees. `Set` kept half of the methods: taking inputs, and giving cells their turns. The two still call each other, since a cell can be suspended in the middle of a turn.
