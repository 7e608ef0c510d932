# A failed call fails alone

**Problem.** One caller's bad call [ended a service](bugs/one-call-ended-a-service.md) for everyone. The manual told authors to use a supervisor, but the cost of forgetting fell on other researchers.
Reading the code showed that a supervisor was not enough either. The default one gives up at the fourth failure in a minute, and then the job fails.

| Option | Verdict |
|---|---|
| Refuse other owners' calls to a process without a supervisor | Every such service that works today would stop answering at the upgrade. Four bad calls would still end one that had added `supervisor()`. |
| Give such a service a default supervisor | A restart loses the process's state, so a service that counts or caches would go on with wrong answers, unasked. If that process is `main`, it would also spawn its children twice. An end is better than that. |
| Go back to the `recv`, and keep what the step changed | It needs no copy of the data, but half of an update would stay, while the step's messages were dropped. |
| Copy each object when the step first changes it | Exact at any size, and cheap for a step that only reads. It needs a barrier in each of the interpreter's fast paths that write, and a log that checkpoints can save in mid-step. [Built later](#noting-changes), for the steps that get no copy. |
| Copy now and then, keep the messages since, and run those steps again after a failure | Exact at any size and rate. But each host call would need a silent form with its recorded answer, and the copy and the messages would stay in memory and in checkpoints. Not built. |
| Copy the process before every call, and put the copy back | Built first. It made busy services up to 130 times slower. |
| **The same, with a share of the service's fuel** | Chosen. It is exact where it applies, and the cell did it already for large calls. |

The copy is made only where an error would end a service that allows others: the process has no supervisor, or all of its supervisors have used up their restarts. So a supervised service pays nothing until it is in trouble.
A service that only its owner may call still fails, with its traceback, as any other job does.

## Cost

The time for each of 1,000 calls to a process that holds a dict of one-element lists and replies at once. It is the best of three runs in a cell's test harness, on a busy machine.

| Entries | No copy | With the copy |
|---|---|---|
| 0 | 1.0 µs | 3.9 µs |
| 100 | 1.0 µs | 27 µs |
| 3,000 | 1.0 µs | 630 µs |
| 30,000, which is over the bound | 0.7 µs | 2.9 µs, and the call is not undone |

So the copy is bounded at 1 MiB. Without a bound, a large cache would spend tens of milliseconds on each call. Globals and other frozen values are shared, and do not count.

That bound was not enough. These costs looked small for one call, but nobody had worked out the rate that they leave. The benchmark's own services have no supervisor, and that of `one-giant.json` holds 768 KiB in each process.
One caller kept 200 calls under way for 2 s, on a cluster of one machine with three busy cores. These are calls a second, from one run each. The machine was busier for the last column, whose runs also include the first burst of copies:

| The process holds | Semantics 5 | A copy for every call | With the share |
|---|---|---|---|
| 8 words | 34,000 | 35,000 | 46,000 |
| An array of 64 KiB | 42,000 | 6,900 | 24,000 |
| An array of 768 KiB | 38,000 | 990 | 30,000 |
| A dict of 3,000 lists | 26,000 | 590 | 29,000 |
| 2,000 lists of 100, which the copy finds too large only at its end | 35,000 | 260 | 24,000 |

So copies of over 4 KiB get a 32nd of the service's fuel, and may run three seconds into debt. That covers about 80 calls a second to the dict above, whose copy costs 200,000 fuel, after a burst of 240. A busier service has its changes [noted](#noting-changes).
At first a busy service still spent its whole share, on one call in many. Now a call that gets no copy is charged for one too, so a service that stays busy makes none. `small.json` with 768 KiB in its service allocates 39 MB a second, and 41 under the last release.
As it is, with 64 KiB, its calls fit the share and are copied: it allocates 113 MB a second in place of 44, and takes 0.1 cores more.
An undone call clears the debt, since bad calls come in runs, as from an array's members. A stranger can thus slow a service, which is better than ending it.

The rule goes by a job's language, since it changes a cell's saved state. A service that was running at the upgrade must be submitted again to get it.

## The copies were most of a worker's garbage

`corvane`'s services hold 64 KiB in each process, so every call is copied. At `--scale 0.12` on four busy cores, the copies took 8.6% of the workers' profile and nine tenths of what they allocated.
A copy that is not put back now gives its arrays to the pool that the next one draws on, so it is written into memory that is still in the cache. Fuel and results are the same.

| One run each | Before | After |
|---|---|---|
| The cluster allocates, MB a second | 471 | 122 |
| The copies' share of the workers' profile | 8.6% | 4.4% |
| The collector's | 2.1% | 0.9% |

What is left is reading the array. Only a barrier on writes saves that.

## The copy that is put off

Arrays change only one element at a time, in four places. So a snapshot now only makes room for an array of 128 words or more, and the machine remembers up to 64 elements that the step overwrites.
The copy is made after all if the step fails, changes more, frees the array or is saved. That [takes 3 to 4.5% off](the-extra-hop.md#the-services-copies) the cells' time under `corvane`.
Prices, bounds and saved states are the same, and lists and dicts are still copied at once.

The first plan sent such writes to the interpreter's slow path. That costs more fuel, so a restored machine, which owes no copy, would have diverged. The inner loop therefore remembers them itself.
300 random programs give the same snapshots and fuel as with copies made at once, and caught five planted faults.

## Noting changes

In semantics 7, a step that gets no copy keeps only its stack, and a note for each change: the object, the position, and what was there. A failure takes them back in reverse, and rebuilds the index of each dict that gained or lost a key.
So the cost follows what a call changes, and not what the service holds. While notes are taken, the inner loop leaves every change to the general code, but for [objects that a note has whole](bugs/notes-made-a-sound-service-slow.md). That keeps the barrier to one test in each of a few places.

| Option | Against |
|---|---|
| Note only *that* something changed, and undo the steps that changed nothing | Most services count or cache before they can fail. |
| Keep the notes outside the semantics, as with arrays, and make the copy when a checkpoint comes | A dict would have to be wound back and forth exactly, and the notes could have no price or bound. |
| Drop the copies, and always take notes | Notes can overflow, and a step that changes much is slower with them. |

The notes are not held against the memory limit, so no sound program runs out because of them. They are given up if they grow too large.
Random programs that make every kind of change run each step twice, and take the first back. Their threads must then save to the same bytes, also if they were restored in mid-step.
