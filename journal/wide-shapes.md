# One split job, and crowds of processes

## Problem

At `09fbddb7`, two shapes collapsed at 300,000 messages a second. One split job with a service that all jobs call waited 1.5 to 3.5 s. Among jobs of thousands of processes that start and abort, a replay took 12 s.
`split-job.json` and `crowds.json` in `workloads/other` have those shapes. The aim is a route p99 of 50 ms with node faults.

[One feed](one-feed.md) had already ended both collapses. This page has what was left.

## Measured

`--journals 5 --replicas 5`, for 15 or 20 s on 32 virtual cores. Each figure is the worst class's route p99 in ms, from one run. Those marked * went on to pass the checks, and the others were stopped before them.
In brackets are the seconds for which the host kept the processors waiting. "After" has other changes to the route too, and probes.

| Workload | `7d163a99` | After |
|---|---|---|
| `split-job` | 34 (2) | |
| `split-job --node-faults` | 52 (2) | 65* (15) |
| `crowds` | 8* (30) | |
| `crowds --node-faults` | 21 (62) | |
| The same with jobs of 16,000 and 6,000 processes | | 11* (7) |
| `corvane` | 17* (3), and 47 in the outage's second | 17 (11), and 26 |
| `corvane --scale 2.5` | 710 (0) | 463 (28), 233 (40) |
| `skew --scale 4` | 33 (16) | |

## Changed

| Seen | Cause | Change |
|---|---|---|
| A third of what a worker allocated was for one cell's records | Past 256 KiB in an epoch, a cell got a new buffer of over 4 MiB. Below that, it grew whichever buffer a quiet cell had left. | Buffers of up to 1 MiB are used again, and the large ones go to cells that have just needed one. |
| A wide job kept a ceiling of 163 millicores for 1.3 s after its start | Spawning its processes looked like computing too much, and a ceiling stayed for a second. | A ceiling from a cell's first busy second is lifted as soon as messages drive the cell. |
| A tenth of a split job's worker went on the book of outputs | Each crossing was packed twice and boxed, and each stream's array grew again and again. | A small crossing is packed once, and arrays stay. The book allocates about two fifths less. |
| A fiftieth of a worker went on growing stacks | Each beat started new goroutines. | They wait for the next beat. |
| The gate took 0.6 to 0.7 µs for a crossing in a run of 32 | It allocated and searched for a ballot. | Ballots are used again, and found by number: 0.45 to 0.5 µs. |

Only the last was timed by itself. [Huge pages](large-state.md#huge-pages) came at the same time.

## Replaying a job

A node ran two replays at once, each of one part on one thread, and a client sent all of its replays to one node. A split job's replay took every thread of the node, even if that node led a lane.

- Replays that a Go client has open together go to the nodes in turn.
- The parts of all of a node's replays share two thirds of its threads, about a millisecond at a time.
- A busy job with fewer parts than those threads is cut at checkpoints, [as the grid is](replay.md#stretches-side-by-side). A stretch counts only if it began in the state that the one before derived. Otherwise the earlier one goes on.

With three threads, 24 s of `corvane`'s wide job and a checkpoint every 6 s, its replay went from 4.3 to 2.7 s, in one run each on shared cores. A job that lives between two checkpoints gains nothing.

## What limits them

- **A lane's leader handles each crossing on one thread**, and no function dominates that work. `split-job` makes about 190,000 a second by its layout, and a profile at a quarter of that puts them at 60 to 70% of the thread. A wide, linked route visits the leader five times, and waits each time for the slowest part.
  More lanes would share that work, which was not timed. Fewer crossings would take a change of the semantics, since a cell sends one to each destination for each input.
- **Replay of the grid is not twice as fast as at `09fbddb7`.** `corvane`'s wide cell takes 2.8 µs for a message by itself, of which `mix` is 1.05 and the interpreter's loop 0.35. Nothing else has over 5%. In a long run, cells take 71% of the replay's processor time.
- **Without carried bytes, busy cells wait for each other through the grid.** A decision needs every earlier request. So jobs that hold the devices in turn replay in the sum of their busiest moments: `crowds` at 4.3 times real time, and at 1.9 with jobs four times as large.
- **A service works off a provider's held second in one piece.** `hot-service --scale 4` has a p99 of 12 to 15 ms, and 130 in that second.

## Second reading

Nothing broke. Every epoch is still compared, and a stretch counts only if the one before it derived the very bytes that it loaded. A new test has a part that ends before a cut.
With the threshold for stretches lowered to one block, all 36 jobs in the pinned journals of semantics 1 to 3 gave their hashes, 33 of them in stretches. On real processes, a job gave the same hash after all of its lane's packs were deleted.
