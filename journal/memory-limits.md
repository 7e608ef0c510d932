# Memory limits that survive a restore

## The problem

A cell has a memory limit, and reaching it is a logged fault. So two copies must reach it at the same
instruction, even if one was restored from a checkpoint a moment ago. In early trials 7 of 19 runaway
programs took starlark-go out of memory, and 3 still did with guards around it. The limit must also count
live data: a handler makes about 400 bytes of garbage for each message, for days.

## Options

None of the losers was built.

| Option | Why not |
|---|---|
| Go's own heap statistics | Differ between runs, and are shared by all cells |
| Total allocation | Ends every long-lived job |
| Reference counts | A cost on every register write, and cycles leak |
| Measuring a process when it blocks | Work in proportion to its state, for every message |
| **An allocation counter and a rare census** | Chosen |

Each allocation adds its logical size to a counter, before it happens. When the counter passes a
threshold, a census walks the globals and the host's roots, and the counter becomes the live size. Only
that is held against the limit. The next threshold is the limit, or the live size plus half the limit if
that is more; otherwise a cell just under its limit would be walked at every allocation. The census is
charged as fuel. The counter and the threshold are saved.

A census runs only between operations. In the middle of one, a half-built result is reachable only from Go
variables; a census would miss it and reset the counter, and `json.decode` could then grow without
bound. So one operation may allocate up to the limit on top of the threshold, and fails beyond that. Counted
memory is thus at most 1.5 times the limit between operations, and 2.5 times inside one.

## What a restore would have changed

| Hazard | Answer |
|---|---|
| Equal strings may or may not share memory | Up to 64 bytes, a string has no identity and counts at each reference. A longer one is an object, and saving keeps its identity. |
| Counting all strings by reference | Rejected: a list of 10,000 references to one circuit would count, and be saved, 10,000 times. |
| Counting strings by content | Rejected: many equal copies would count as one. |
| Long constants are shared by machines on other goroutines | Never marked, cost nothing, saved as an index |
| A substring keeps its parent alive | Always copied |
| Spare capacity of a list | Never counted; a census trims a list that is less than half full |
| Stale registers above the top frame | Cleared on call and on return |
| Fuel for each probe depends on a dict's layout | The layout is a function of the entries: linear probing, deletion by shifting back, size from the number of entries |
| Structs may or may not share a shape | Names count for each struct, and are saved once by content |

Tombstones in a dict's index were the first plan, dropped before any code. Adding and removing one key repeatedly would pile them
into one run, and trip the limit on colliding keys in an honest program.

Traversals number objects in an 8-byte header, not in a map. The numbers only grow, so nothing is ever
cleared, and they affect no result.

## Measured

Nineteen programs each hoard one kind of value until a 512 KiB limit stops them. The Go heap that they
keep is 0.77 to 1.94 times the limit. The worst are small structs made by `struct()` (1.94), short strings
(1.78) and small sets (1.56). The first version of this test sampled the heap every 8,192 values and
reported 0.00 for one program that never got that far; it now measures at the fault, and has a lower bound too.

Garbage not yet collected comes on top, as Go's collector settings allow.

With limits of 1,500 to 3,400 bytes, 133 of 337 test programs ran out of memory, each at the same
instruction and with the same fuel whether it ran straight through or was restored after every instruction.

A program that makes garbage beside a million shuffled small lists runs at 1.7 ns for each unit of fuel,
censuses included.

## Weak points

- The error goes to whichever process is running when the census finds the excess, which need not be the
  one that holds the memory.
- While live data stays above the limit, every operation takes a census and fails. The host has to free
  memory, or end the cell, before it does more.
- Near the default limit of 256 MiB a census can cost several hundred million fuel. The shard's other cells [run meanwhile](hostile-jobs.md#long-operations).

## Memory over half an hour

Under job churn (`workloads/other/soak.json`, 30 jobs a second) workers were flat, but a journal node grew for ten minutes and then about 1% a minute.
Heap profiles every two minutes showed no leak, and three causes:

| Cause | In the profiles | Change |
|---|---|---|
| The grid kept ended jobs for ten minutes, up to 32 MiB | About 55 MB of jobs, 22 to 33 MB of the grid's checkpoints, and a log cache that those checkpoints filled to its 128 MiB | Up to 4 MiB. The catalog answers for the rest. Under heavy churn an ended job can be shared, or given an heir, for less time. |
| The gateway remembered 131,072 jobs, ended ones too | 1 MB at minute 12 and 3.5 at minute 20. It would have grown for 72 minutes. | It keeps at most 8,192 ended ones. |
| The collector let any heap triple | 1,150 MB resident for 320 live. A collection during a checkpoint or an archive upload set a new peak, which the process was slow to give back. | Headroom is four times the part of the heap that has pointers, since only that takes long to mark, and at most twice the heap. It is set after each collection, not each second. |

A plain `GOGC=100` was not tried again: a worker's heap is mostly pointers, and marking it twice as often slows routes.

One run each, on an overloaded machine. Resident memory is the largest journal node's, in MB; the heap is the median of the three.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| Before: resident / heap | 410 / 168 | 797 / 243 | 1,032 / 355 | 1,153 / 308 | 1,055 / 308 | 1,149 / 321 |
| With these changes | 315 / 146 | 406 / 150 | 421 / 170 | 426 / 156 | 423 / 157 | 428 / 164 |
| At `a1dd4cd`, with other work merged | 296 / 117 | 378 / 146 | 398 / 144 | 402 / 143 | 407 / 142 | 413 / 147 |

The second run passed all six checks. The others were stopped during the check of the logs, which took a quarter of an hour on that machine.
Workers held 56 to 64 MB in the second, and 58 to 70 in the third.

## The smaller bounds in force

[Running a cluster](../docs/operations.md#memory) has the bounds that size a cluster. These are the rest.

| When | Then |
|---|---|
| Jobs that the workers have yet to weigh could fill their room | Their owners wait to submit, for about 2 s. |
| Starts on their way to the workers pass a 32nd of a journal node's memory. Each part counts its arguments, and its program where that is sent. | Their owners wait to submit, usually for under a second. Only an owner's first start may pass the bound, so one who submits many large jobs keeps nobody else out. |
| Live jobs take a fifth of a journal node's memory: 2 KiB each, 384 bytes a part, 64 bytes a listed name, and three times the spec | Their owners wait to submit, and `reprise cluster` says so. |
| Messages and results that are not yet settled pass a twentieth of a worker's memory | The rest wait on its disk. |
| Hashes stand still, as with one worker | Each copy's digests beyond a 640th of that memory wait on its disk, and the lane's logs stop there. If the disk is full and the heap has passed three fifths, they are dropped, and derived again from a checkpoint. |
| A [rerun](../docs/debugging.md#rerun) would take a journal node past half | Its idle parts wait on the node's disk. If that is not enough, the request fails. |
| Commands leave over 3,000 epochs after they were queued | Their lane's leader checks them against their job's records. If no cache has those, it replays the job, which takes memory there. |
| A node passes three quarters, unless `GOMEMLIMIT` is set | Its garbage collector works harder. |

## Further cases that an operator may see

- Live data includes each part's bytecode, once for each shard, and at least 3 KiB a part.
- If many or large jobs start at once: their owners wait to submit, usually for up to 2 s, until the workers have weighed them.
- If live jobs' descriptions take a fifth of a journal node's memory: their owners wait to submit, and `reprise cluster` says so.
- If verification lags or stands still, as with one worker: messages, results and digests [wait on the workers' disks](#the-smaller-bounds-in-force), and logs may stop.
