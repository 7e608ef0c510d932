# Hostile jobs: memory, stalls and buffers

The [independent check](independent-check.md) left two holes. Nothing bounded the sum of the parts on a worker, so jobs that were
each within their limit could kill one worker after another. And light jobs waited up to 751 ms behind one operation, 769 ms behind
a storm of crossings, and 1.4 s behind a storm of bookings. Both are now handled by deciding only **when** a cell runs, so no
price, saved state or recorded journal changed.

## Running out of memory

Workers now [spill](spilling.md) the parts that this section has them terminate. The weighing and the one-at-a-time rule are still as told here.

A worker cannot end a job by itself. The other copy may have room, and may already have sent messages from later epochs. So the
worker offers a `Shed` input, and the grid makes a fault of it. But the cell sees that decision some epochs later, and has to be
run until then. With three seconds of saved fuel it can reach its whole limit in one epoch. "Stop the largest cells and wait for
the decision" therefore never ends.

| Option | Verdict |
|---|---|
| Admit jobs by the sum of their limits | Sound, but 50,000 jobs of 256 MiB would need 12 TiB. |
| Cut a job off at the epoch where it was stopped | Unsafe: the other copy's outputs may be out already. |
| Run the doomed to their decision one at a time | Chosen. Only one part's limit must fit in the reserve, so a limit above a quarter of the budget is refused at submission. |

- **Sizes.** The VM's own figure includes garbage up to the part's limit, so by it every old job looks large. A cell is weighed by a
  census that charges nothing. That happens only while the real heap is past the cells' share, so a worker with room pays nothing for it.
  The simulator has no heap, and always weighs.
- **Victims** are whole jobs, by their sum on that worker, so that many small parts do not outlive one honest large one. A copy that is
  catching up holds cells back, but names no victim until that cell has reached the present.
- **Checkpoints** would hold every victim at full size at once. A copy with a doomed cell hashes the state but does not keep it.
  The hash is now a sum over cells, so a copy with room still agrees with one without.
- **The group is spared**, even under `abort_owner`. Whether a `Shed` raises a fault depends on whether an earlier fault has stopped
  the job, and deleting that earlier fault must not reach new jobs.

The test gives nodes 1,024 MiB, and starts 20 jobs of 1 MiB and 24 of 100 or 150 MiB, with a checkpoint among them. It then kills
one of three workers. The cap is `RLIMIT_DATA`, at first 1,365 MiB. The design passed its unit test well before it passed this:

| Version | Result |
|---|---|
| As designed | All three workers died within 4 s. |
| Collect a victim before the next may grow; count a large allocation 16 times when judging whether memory is scarce | A worker died after 16 jobs had ended. |
| Clear the VM's scratch space after each run | A worker died after 14. The collector's trace showed 557 MB live in a heap of 871. |
| Save a large process in pieces of 256 KiB, where one buffer had grown by `append` | Passed, holding up to 943 MiB. |
| Go's soft limit at three quarters of the budget | Passed 3 of 3, holding up to 789 MiB. |
| With the budget taken away, and a cap of 2,048 MiB | A worker died before any job ended. |

In the passing runs the address space came within 6 MiB of the cap, since that cap also counts what Go has given back. The test now
demands a resident peak within the budget itself. The kernel's cap was for a time twice that. It is 1,365 MiB again, and passed 4 of 4, holding up to 764 MiB. No cgroup was tried.

Journal nodes replay jobs for `replay`, `inspect`, `why` and missing records. Those requests took turns, but nothing bounded their memory.
They now stop, even within an operation, when the heap would pass half of the budget. A job of 16 parts of 100 MiB replayed in 563 MiB,
so that refusal is covered only by unit tests.

## Long operations

A lower cap on one operation would refuse honest sorts, and making each builtin resumable would rewrite the library. A worker
instead takes its cells' turns on a coroutine. An operation that passes 262,144 fuel keeps that stack and the shared scratch space, and the shard
carries on with new ones. The same suspension holds a cell before a large allocation, and cuts up a census, a save and a step's effects.

The longest single run of a shard, in milliseconds of processor time, with a checkpoint and no collector (one run each, on a busy machine):

| Program | Before | After |
|---|---|---|
| `mix` of 1,000 words, 900,000 rounds | 1,736 | 2 |
| Sort 900,000 numbers | 994 | 22 |
| Sort a million long strings | 219 | 6 |
| Print a value of 2^60 leaves | 480 | 4 |
| Decode a million JSON lists | 400 | 47 |
| 70,000 bookings in one step | 57 | 22 |
| Build and save 2 million lists | 255 | 31 |
| One string of 250 MB | 189 | 91 |
| Multiply an array of 120 MB | 67 | 70 |

What remained was the allocation or copying of one large block: see [below](#work-that-cannot-be-cut-up).

## Storms and buffers

A cell now waits while 2 MiB of its crossings have no stamp. A byte for the grid counts 64 times. That bounds what another job's
crossing can find ahead of it, and what a worker holds for a lane that is down. Crossings that are stamped but not settled have a
bound of their own, which lets a cell finish the next epoch, or nothing could ever settle.

The longest route waits in two runs of `reprise audit hostile`, on 32 cores at a load of 35 to 55. The earlier figures are from other machines and loads.

| Beside | Earlier | Now |
|---|---|---|
| A huge sort or print | 751 ms | 34, 82 ms |
| A storm of crossings | 769 ms | 84, 57 ms |
| A storm of bookings | 1.4 s | 24, 32 ms |
| A storm of telemetry in one step | | 212, 232 ms |
| A huge join | | 21, 351 ms |

The last two had the causes in the next two sections.

The prices of crossing bytes were left alone. By the benchmark's own estimate, no split job of `workloads/` or `workloads/other/` at scale
1, 4 or 10 sends more than 4.7 MB/s from one part, and Corvane's wide job 3.8. The higher price begins at 52 MB/s. The
[review](review.md) has legal workloads that do starve.

## Work that cannot be cut up

Writing to fresh pages costs 0.79 ms for each megabyte on this virtual machine, against 0.085 for pages in use. So one copy of 200 MB holds its
shard for 170 ms, in both copies at once, since they are deterministic. It can hold the whole worker too: Go cannot interrupt a `memmove`, and the
allocation before it starts a collection, whose pause then waits for it. In a small program, stopping the world beside such a copy took 190 to 319 ms
(five runs), and 3 to 10 ms beside the same copy in strides. That is the size of the wait beside the huge join, whose buffer grew by `append`.

| Option | Verdict |
|---|---|
| More calls of `Yield` | Cannot cut an allocation, and every new builtin would have to remember it. |
| A goroutine for each cell | A handover for every message. |
| Move every operation that yields to another thread | An honest one of 0.3 ms would queue behind hostile ones of a second. |
| **Move the cell when the VM is about to do 2 million fuel at once** | Chosen. Fuel is charged before the work, so this covers every builtin without its knowing. |

The cell was already on a coroutine, which any goroutine may resume. It takes its scratch space along, and comes back for whatever involves the
shard: an output, a question about memory, or the end of its slice. Brief and long errands have separate limits on threads. The simulator runs them in place.
Copies that a program can make large go in strides of 128 KiB, for the collector's sake.

`BenchmarkLongestRun`: the longest single run of a shard in milliseconds of processor time, with a checkpoint, into fresh pages (one run each):

| Program | Before | After |
|---|---|---|
| One string of 200 MB | 166 | 0.9 |
| Join 200 MB | 177 | 3.0 |
| Multiply an array of 120 MB | 168 | 0.7 |
| A dict of 1.5 million keys | 39 | 2.6 |
| Sort 900,000 numbers | 25 | 2.0 |
| Build and save 2 million lists; the same with a census | 29; 30 | 9; 13 |
| Decode a million JSON lists | 33 | 12 |
| 48 MB of telemetry in one step | 21 | 0.8 |
| 60,000 bookings | 39 | 7 |
| Start the largest program | up to 263, decoding alone | 5 |

Looking for the rest of the kind found three more. The 39 ms for bookings was not the bookings but saving their table, which had no point at which
to give way. A fault reached all of a cell's processes in one piece. And a program was decoded under the one lock that all of a worker's shards take to start a job.

## Large blocks of records

The storm of telemetry did most of its harm on journal nodes. A full epoch is just over 16 MiB, which the cache refuses, so every reader of the
merged log derived it again. Each derivation ran five blocks ahead, outside the slots that limit derivations, and each block was copied four times on
its way out. In the collector's trace a journal node's live heap went from 19 to 611 MB within five seconds of the storm's start, and stayed there:
the four readers that never read kept their blocks. The collector tripled that.

A derivation now waits after a block of over 256 KiB until the next is wanted. Such a block is handed on and not copied, and it is sent in pieces
in every encoding. With the default budget and the seed that had failed, the largest node went from 2,883 MiB to 1,585, before the
[collector's headroom](memory-limits.md#memory-over-half-an-hour) was changed. The scenario has its original limit again, and no budget.

## What routes waited in the end

The `hostile` scenario on 18 cores that did nothing else, in milliseconds. Other parts of the system changed between the two builds too.

| Beside | Before, one run | After, four runs |
|---|---|---|
| A huge join | 351 | 9 |
| A string of 120 MB | 432 | 9 to 10 |
| An array of 120 MB | 33 | 10 to 12 |
| 500,000 processes | 179 | 11 to 17 |
| A storm of telemetry in one step; in many | 381; 50 | 20 to 33; 9 to 56 |
| A storm of bookings | 61 | 9 to 11 |
| A storm of crossings, whose bytes had become cheaper | 27 | 61 to 72 |
| The largest program | not tried | 76 to 107 |
| A flood of client messages | 73 | 84 to 195 |
| The largest node, in MiB | 2,465 | 811 to 941 |

The audit now allows a hostile program 200 ms, where it allowed a second. The largest program's 7 MB must pass through two lanes. The flood was
[taken up later](independent-check.md#what-it-found). On a machine with seven runnable threads for each core, even harmless programs showed 100 ms and more, so nothing could be measured there.

## Takeovers and lanes that are down

- **Loading** held a checkpoint four times (chunks, their join, and two decodings) besides its cells, for all shards at once. It now holds it once,
  and reserves three times its size first. Refusing what does not fit would leave the shard with one copy for ever. So such a checkpoint is loaded
  alone, which dooms the largest jobs, and their end makes room for the next.
- **Placement** takes a shard's size from its last checkpoint, or from a census while memory is scarce. Both were known already, so it costs nothing.
- **Decisions** for unsettled epochs are bounded by their causes. Refusing crossings at the control lane was rejected: a worker's are one ordered
  stream, so an old one that must settle could be stuck behind a new one. Senders wait in their own cells, and after a minute and 128 MiB only submissions are refused.
  The first version also slowed epochs then, and held senders to the grid 64 times sooner. But nothing settles while a copy catches up after a takeover
  either, and at a large scale that would have turned one worker's death into a stall.
- **Divergences** are dropped by a data lane once a later epoch is chained; it had sent them all in every report. The control lane keeps them, some 40 bytes
  each, since a replay of those epochs needs them. Merging them into ranges was rejected: the archive has dropped the crossings in between.

## The two replaced trials

| Trial | As strict? | Action |
|---|---|---|
| `telemetry_storm` now blocks | The old one was wrong to expect a cancellation, since the limit on a step rightly came first. But the new one no longer floods within one step. | The old program is back as `telemetry_step`. It must fail, and when starved of fuel it must be cancellable. |
| `exploding_circuit` has 60 s | It checks the same refusal, but the old failure pointed at a real fault. Refusing took 1.4 s of a core and 280 MB, and that work went on after the window had ended. A job with short windows could pile it up on an agent. | Expansion now stops with its window. |

With `telemetry_step` added, and a collector that lets heaps triple, journal nodes held 2.1 to 2.7 GB in the scenario, against its limit of
2,048 MiB. Their budget was then some 15 GB. For a time the scenario gave them that limit as their budget, which hid [the cause](#large-blocks-of-records).

## Still open

- One shard's checkpoint is loaded whole, so one from a much larger worker could still kill a small one.
- With a lane down for hours, the replicas still keep two markers a second.
- Compiled programs, and crossings held in quarantine, are not counted. The fractions of the budget were fitted to one test; a part near the largest limit can briefly hold over twice that.
- After a takeover, two large jobs that ran one after the other are replayed side by side, and the later can be terminated although both had fitted.
- A copy that catches up through a long outage of some lane keeps that span's crossings. The bounds on buffers have unit tests, but were not tried with a lane down.
