# One admission rule

## Problem

Offered 4,000 starts a second on ten cores, 794c98bf made 501, where it could make 2,000. Counters showed why:

- Clients repeated slow calls at every node, and the leader held each repeat as new work: 39,270 offers for at most 16,000 requests.
- Every seal walked all of them, which took 42% of the leader's time. Admission was by epoch, so a longer queue drained more slowly.
- Starts passed the bookings and ends of running jobs, so no job ended for 10 s.
- The pace came from guesses: 300 µs a start at the gateway, where the truth was 2,800, and 10 µs an input at the leader. A grid 50 epochs behind counted as having no backlog.
- Gateways questioned the late grid about every request, up to 13,100 times a second.

## The rule

Each kind of work has a **window** at its lane's leader, which holds as much as the cluster finishes within that kind's **goal**. The rest waits, and owners take turns.

If work that was admitted behind *n* others took a time *t*, then *n* × goal / *t* would have taken the goal. Late work shrinks the window to that, and quick work grows it, at most twofold.
So no cost is known, or needed. The goal is a time for queueing, plus what the epoch and the commits are measured to take.

| Kind | Turns by | Finished when | Queueing | Least window | If it would wait 0.5 s |
|---|---|---|---|---|---|
| Results, crossings between cells, agents' news | None | | | | It never waits. |
| Bookings and ends | Lane | Two grids have executed its epoch | 50 ms | 512 | It waits. |
| Cancellations, finishes, other changes | Owner | The same | 50 ms | 128 | It waits. |
| Starts, counted in parts | Owner | Then the workers' lag has passed too | 25 ms | 32 | Refused |
| Clients' messages | Sender | It is committed, and the workers' lag has passed | 15 ms | 4,096 | Refused |

- **Priority is patience.** All kinds wait in the same grid. Once it is 25 ms behind, starts shrink to their least, and the others are untouched. No kind is compared with another, and none starves.
- **An owner with nothing waiting passes,** in a second window of the same size. Turns alone would make it wait for the next credit.
- **The workers' lag** is how long ago a copy last had no input or light cell waiting. The second fastest copy of the median shard counts, and for starts, the median lane.
- **A repeat joins** the request that waits, by owner and request id, or by its bytes. For a second after its admission, a submission is answered from memory.
- **A refusal names a time.** The gateway gives the same verdict for the next 250 ms without compiling or offering anything, and spaces the times that it gives out by the owner's turns.
- **A repeat of an accepted submission is never refused for load or rate.** Before a gateway refuses, it asks the grid, in one question for up to 256 request ids. Messages that the lane has already are answered as saved.
- **The grid is asked** about a saved request only once the feed of jobs has passed its epoch or stopped, or after 250 ms.

Offers wait in lines, and lines in a heap, so a step costs the logarithm of the number of owners. A line may hold no more bytes than are left of 64 MiB.
Nothing is journaled, and a new leader starts from four times the least. Before `cluster finalize`, the leader goes by its own grid, and each refusal is one question.

## Options

None of the rejected ones was built, but for the first.

| Option | Verdict |
|---|---|
| Fixed credits for each gateway | It bounded the queue, and made 489 ends a second where 468 to 654 were made without it. |
| Credit when an epoch has settled | Reports, digests and commits put that 100 ms behind, unevenly. And one busy job holds it back for seconds, which would stop everybody's starts. |
| A window of all that was finished within the goal | Windows admit in clumps. A clump finishes together however late it is, so the window would never shrink. |
| One window, and strict priority | It needs a start's cost in bookings, which is a guess again, and a flood of bookings would starve starts. |
| Refuse once the oldest has waited long | A burst is all taken before the first has waited. |
| A table of recent request ids in each gateway | A claim to be new may be five minutes old: 1.5 million ids in every node at the target's rate. |
