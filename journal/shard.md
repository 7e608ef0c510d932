# Running many cells on one feed

A shard holds up to thousands of cells, sees a marker every 10 ms, and must never hold a light cell behind a heavy one.
Taking the lane's inputs strictly in order would do exactly that, and showing every marker to every cell would cost
50,000 jobs five million visits a second.

So each cell has its own queue and its own place in the epochs. The shard keeps the markers that the slowest cell may still
need. A cell that leaves an epoch jumps to its next input, or to the first marker at or after its wake time, whichever is
sooner; a cell with neither waits in a heap. Which markers a cell sees is thus a function of its own state, and not of its
neighbours. "Complete through e" is the oldest marker that any cell still pins.

A marker in a shard of 10,000 idle jobs costs 390–680 ns, building the marker included (`BenchmarkIdleMarker` in
`internal/cell`, on a busy AMD EPYC).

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

One cell is still saved in one piece, and a fault notice reaches all of its processes in one piece, so a job with hundreds of
thousands of processes in one part does hold up its shard at those moments. Splitting it into parts avoids that.
