# A failed call fails alone

**Problem.** One caller's bad call [ended a service](bugs/one-call-ended-a-service.md) for everyone. The manual told authors to use a supervisor, but the cost of forgetting fell on other researchers.
Reading the code showed that a supervisor was not enough either. The default one gives up at the fourth failure in a minute, and then the job fails.

| Option | Verdict |
|---|---|
| Refuse other owners' calls to a process without a supervisor | Every such service that works today would stop answering at the upgrade. Four bad calls would still end one that had added `supervisor()`. |
| Give such a service a default supervisor | A restart loses the process's state, so a service that counts or caches would go on with wrong answers, unasked. If that process is `main`, it would also spawn its children twice. An end is better than that. |
| Go back to the `recv`, and keep what the step changed | It needs no copy of the data, but half of an update would stay, while the step's messages were dropped. |
| Copy each object when the step first changes it | Exact at any size, and cheap for a step that only reads. It needs a barrier in each of the interpreter's fast paths that write, and a log that checkpoints can save in mid-step. Not built. |
| **Copy the process before the call, and put the copy back** | Chosen. It is exact, and the cell did it already for large calls. |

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

The rule goes by a job's language, since it changes a cell's saved state. A service that was running at the upgrade must be submitted again to get it.
