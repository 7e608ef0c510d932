# Closing gaps without seeing faults

A job that ends in mid-window leaves a gap that no whole window fits. That costs half a window for each lifetime, and the workload
format allows lifetimes of four windows. Three of [our own workloads](other-workloads.md) lost over 5% of their results that way, which voids a run.

## Options

| Option | Verdict |
|---|---|
| Take the gap as a shorter window (`at_least`) | Built first, and still in the language. The format says that a reservation is `window_ms` long, so the benchmark may not use it. |
| Let a finished job keep its window | It renames lost results as rejected ones. |
| Move the whole queue up at each release | Up to 300 decisions for one release in `corvane`. Not built. |
| Grant a window only when its turn is near | One decision a window, but every election of the control lane would idle every device. Not built. |
| Grant at once, and move the next window up shortly before it is needed | Chosen |

We had rejected moving windows, believing that it gives up what makes the calendar blind to faults. That was wrong. Blindness needs only that the
ledgers follow requests and time, so a window moves whether it is granted, withheld or revoked, and only the telling depends on faults.

## What it gained

`TestDevicesStayBusy` runs a workload's bookings, churn and faults on the real grid and cells in logical time. It is a little kinder than a cluster,
where a terminated job's successor comes an epoch or two later. The cluster runs were on a machine with a load average of 40 to 130, one each.

| Idle | Fixed windows | Movable, 50 ms lead | Movable, 20 ms lead | Cluster, before | Cluster, after |
|---|---|---|---|---|---|
| `long-windows` | 6.4% | 3.5% | 1.4% | 7.3% | 1.8% |
| `unreliable` | 5.5% | 3.4% | 1.7% | 6.9% | 2.2% |
| `hot-service` | 5.5% | 1.0% | 0.5% | 5.6% | 0.8% |
| `shocks` | 3.0% | 1.9% | 1.0% | | |
| Of 300 random files, over 5% | 41 | | 9 | | |
| The worst of them | 45% | | 13% | | |

The lead lets an agent hear of a window in time. An agent that hears late loses the window's start, which a longer lead would have left idle anyway.
So movable windows got 20 ms, and [later 10](#a-shorter-lead). Others keep 50, since a program that books 50 ms for a command needs all of it.

The nine that still fail have a job that is aborted about three times a second or more, or devices that are down for much of the run. Each interruption costs the
lead, and the format puts no bound on crashes, so some legal file defeats any system.

### A shorter lead

The same argument holds for any lead down to the time that an agent takes to hear, so we tried less on the twelve worst of the 300 files. First the test needed mending: removals had
stopped naming their device, so it kept revoked windows, reported as little as -991% idle, and passed. It now refuses overlaps.

| Idle | 20 ms | 10 ms | 5 ms |
|---|---|---|---|
| Files over 5%, in logical time | 9 | 3 | 1 |
| The worst | 13.1% | 8.8% | 6.6% |
| Seed 139 on a cluster | 9.8% | 4.7% | |
| Seed 240 | 6.7% | 4.4% | |
| Seed 43 | 5.8% | 3.2% | |
| Seed 257 | 8.4% | 5.3% | |

The cluster runs were single pairs, side by side, at a load average near 100. We chose 10 ms. In logical time an agent hears at once, which flatters 5 ms: a real one needs a commit and two
hops, so it would often miss the start of a window that its job has paid for. Submitting a successor before its job is terminated would gain more, but the format does not allow it.

## Voided time

A gap can also be time that a fault voided. Moving an outsider into it would be allowed if the outsider became an heir, but then a fault's scope
would take in whoever came next in each queue. So only a part that has claimed, or has waited for a dead device, moves into spare time. Its request says so,
which keeps the rule blind. We expected to pay for this in idle time. Letting every job move there changed none of the eleven worst of 281 random files.

The time that a window leaves goes to the calendar, so outsiders behind an heir do move. That follows from the heir's request, as their
places already follow from its retries: test 1 keeps requests and shows no change, and test 2 counts a move on a reached device as exposure.
The random lanes of `TestDeletingAFaultChangesNoOutsider` and the simulator's jobs now book movable windows too: 200 new lanes gave 3,729 faults,
2,085 moves and no difference, and 224 new seeds no violation.

## A gap never leaves the queue

New bookings join the back, behind windows that have not moved yet. So a gap that is closed opens again one window later, for ever, and every window costs a second
decision. A gap under 100 ms is therefore left idle once it is at most 1/200 of the time since the last that was left. That bounds the loss at 0.5%, and
spares a busy grid most of the moves: `corvane` at scale 0.5 moved 306 of 30,700 windows in 20 s.

## A job that is behind with its inputs

A cell takes its inputs in order. While `backlog` works off 6 s of them, it does not learn that its windows have ended, and its 0.6 s of queue runs dry.

| Option | Verdict |
|---|---|
| Cap the fuel that a cell saves, so that it sees markers sooner | Those savings carry it through an election, and no cap helps a worker that is slower than the fuel says. Not built. |
| Bookings that the grid renews by itself | A reservation would span windows, so a revocation would reject results of windows that had ended well, or each turn would need an id that the cell did not choose. Not built. |
| A part of the job that has no inputs, and does the booking | Chosen. With [spread results](spread-results.md) it needs nothing new. |

`backlog` idled 4.5% and 7.6% before, and 0 after.
