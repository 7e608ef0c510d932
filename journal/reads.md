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

See [the figures](measurements.md#beside-a-flood). They date from before the last two of those fixes. Floods of lists, connections, submissions and messages still pass 50 ms.
The likely cause, not confirmed, is that they take most of the eight cores, which three journal nodes
and the workers share there: each node's limits assume that it has its machine to itself.
