# Reads that nobody else waits for

## Problem

Every read ran on the grid's thread, in the order of arrival. With 40,000 live jobs, 512 callers of `ListJobs` stalled messages for seconds.
Pages were bounded by count, so 100 large results could not be listed at all. `faults` scanned all history, and the grid kept every live job's arguments.

## Where reads run

| Option | Fault |
|---|---|
| A second grid that only answers | Doubles the busiest thread and its memory, on every control replica |
| A calendar rebuilt from the grid's records | A second implementation of the calendar, which is still changing |
| Jobs and faults from the catalog, and a share of the grid's time for the rest (chosen) | Lists wait while every catalog is being rebuilt |

The catalog has an index for each researcher's jobs and faults, and keeps the live jobs in memory. The owner's index repeats each small job,
so a page is one sequential read. The grid still answers for one job, the calendar, and what jobs wait for. Its host times each answer, and makes
a researcher wait twenty times as long before the next.

The grid reports large arguments once, to the catalog, and then drops them. With 400 MB of them live, a journal node stayed at about 440 MB,
as it was with half as much. Lists of names in a spec, up to 768 KB, still stay in the grid.

## Shares

A read waits for its researcher's share and is never refused, since a caller who ignores refusals costs more than one who waits. Three first tries leaked:

- A rate alone. An answer is weighed only once it is made, so a burst made 512 answers of 4 MB at once. Calls now take turns too.
- A turn that ran out while its answer waited to be paid for. Pages were made faster than they could leave.
- A limit on the rate of accepting. The system's queue is first come, first served, so a bystander's new connection waited behind thousands. The newest now goes first.

Turns have leases, because a log stream that waits for news looks like one that is working.

## Measured

A cluster on eight cores has 40,000 live jobs. One researcher floods it for 4 s, while another sends 100 messages a second to 16 jobs. Other work kept the machine
at a load average of 35 to 100, and shared those cores. Cells give the bystander's p99 in ms, for each run. The runs before the changes had one data lane. The first release's are from [an earlier day](measurements.md#beside-a-flood).

| Flood | First release | Before the changes below | After, with three data lanes |
|---|---|---|---|
| 512 callers of `ListJobs` | 706 to 1,863 | 18, 46 | 14, 11 |
| 512 readers of a 4 MB result | 1,328 to 3,064 | 88, 6, 648 | 315 before the last change, then 28 |
| 512 callers of `ListReservations`; 128 readers of a log; 64 replays | Up to 1,833; 161; 73 | 8; 8; 18 | Not run |
| 8,192 connections | No report | 16, 12 | 25, 24 |
| 30,000 submissions | 50 to 59 | 70, 89 | 195, 182; 56 with one lane |
| 250,000 messages a second | Not run | 107, 226, 107, 68 | 357, 287; 214 with one |
| Submissions with 500 KB of arguments | Not run | Not run | 262, 224; 272 with one |

| Found | Change |
|---|---|
| A flood that slowed the node outlasted its turns' leases of 100 ms, and so got more turns | A call with one answer has a lease of 2 s |
| An answer whose caller had left was not paid for | It is |
| 32 answers of 4 MB were made at once at each node, before the first was weighed | Two, unless a small answer came in the last 500 ms. A caller who mixes sizes can still get 32. |
| Messages past the rate were decoded and then refused, which was over a quarter of the journal nodes' time | They are refused unread |
| Batches let one researcher start 28,000 jobs a second, which took all eight cores | A pace for each data lane |

Floods of reads and connections now stay under 50 ms. **Floods of submissions and messages do not**, and the last two changes help them little if at all. The pace is for each node, and that flood still reached 18,000 a second.
The long waits that we traced came with collections of 100 to 250 ms on cores that three journal nodes and the workers had filled: each node's limits assume that it has its machine to itself.
