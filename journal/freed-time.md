# Windows that survive faults, and time that is never stranded

The [first calendar](lending.md) was tried only with windows of about a second. With windows of hours, booked days ahead, it failed in two ways. Every fault revoked all of a
device's windows, so a one-second outage destroyed a booking three days away. And freed time was closed to all but a few jobs, so one job that booked 52 weeks and divided by
zero blocked its device for a year. Over 90 days of logical time, a working device stood idle for half of the time in which a waiting job could have used it.
[The measurements](measurements.md#a-season-of-the-calendar) have later figures.

The constraint is unchanged: the ledgers follow requests and time alone, or deleting a fault would change an outsider.

## Who gets freed time

The first design kept freed time out of ordinary bookings to protect containment. That was more than containment needs. Time is freed by a cell's forfeit, which is a request, so a
booking may search both ledgers at once and still be blind. Only the label on that time, which makes the taker an heir, is overlay.

That serves new bookings. Jobs that already wait need their windows moved. We tried these on 20 days of `TestSeason` with 90 devices, one run each; the losers are in
[experiments](experiments/README.md).

| Waiting windows | Idle while a queued job could start | p90 from submission to result | Windows revoked | Jobs terminated |
|---|---|---|---|---|
| Stay where they are | 10.5% | 10.8 h | 946 | 282 |
| Move up, by offers | 2.8% | 9.2 h | 908 | 268 |
| Move up or pass others, by the grid alone | 0.001% | 6.8 h | 983 | 290 |
| Move up or pass others, by offers (built) | 0.001% | 6.8 h | 889 | 264 |

A move by the grid alone is simplest, and saves a round trip. But it cannot see that a device is down, so it draws the queue into the outage: a job is terminated, its time is freed,
the next moves up and is terminated too. We expected that to be ruinous, and it cost a tenth more terminations, since most outages are short. It also loses windows that the fault
would never have reached, so we chose offers. An offer is withheld while the device is down, after its job has joined the scope, and the cell's acceptance is an ordinary request.
Movable windows under 3 s away still move directly, so the benchmark's queues pay no round trip. Its six logical-time workloads idle within 0.13 points of what they did.

A program may have planned around `start`, so a window moves only while its program is waiting for it, and not in a part that has stated a time. A window never changes its device.
The program has been told the name, and may have put it beside its results. That leaves 0.2% idle.

## What a fault revokes

Each fault has a cursor on each of its devices, which runs 3 s ahead of now, or to the stated end. Three seconds is over an idle epoch and the longest notice of a move together, and short
enough that few `abort` jobs die of an outage that ends before their turn. Each cursor counts all held windows, whatever other faults did to them, so its pace is its own.

| Giving the rest back | Verdict |
|---|---|
| Suspend the window, and tell the program nothing | A command would block for as long as the outage, though another device is free. Not built. |
| Revoke, and let the program book again | Its new booking is longer than what is left, so it goes behind the queue. Not enough. |
| Grant the same id again | An agent remembers a closed window so that it cannot reopen, and agents of the first release must go on working. Not built. |
| Keep the place, and resume it under a new id (built) | The cell resumes it by itself, or hands it to the program's next booking. Agents see nothing new. |

The price is that such a booking can be shorter than asked.

A refund goes to the project when the cell asks to keep the place. The grid cannot refund at the fault, since quotas are blind too, and by the device's return it may have forgotten the window.

## What the random test found

The first 60 lanes passed. Among the next 400 were two leaks, both in the label on freed time, as [last time](lending.md#what-the-random-test-found). A window that had only waited lost its label when it
was granted. But whether it is granted depends on other faults. The first fix cleared it by the outage's own terms, and lane 20099 still failed, because that also erased the label of an earlier fault. The label now goes only if the
window's last touch was a wait from its booking. After that, 2,400 lanes gave 46,700 faults, 19 million comparisons and no difference. Lanes 10276 and 20099 stay in the test.

## A million windows

The ledgers were slices. They are now AVL trees that know the longest and shortest span below each node, since no library that we know of keeps such a summary. That was the smaller part. These were linear too:

| Operation | Now |
|---|---|
| Revoking or returning a long queue | In steps. Steps of 4,096 passed our first test, at 48 ms for the slowest epoch, but each took longer than an epoch, so the grid would have fallen ever further behind. They are 512. |
| The first step | At 4,096, shared among a provider's devices, it cut the audit's outage to 2,351 windows. It is 8,192. |
| Jobs that end with many windows | In steps as well |
| An agent's whole schedule | The next 15 minutes |
| A place in the queue; a list of windows | A binary search; a walk that stops at the limit |
| Growing a ledger | Pages. One copy of a million nodes made a 75 ms epoch. |

A checkpoint still writes every window, and the next marker waits for it. It no longer writes the calendar, which follows from them, and it uses every core. It is what bystanders now notice most.

## What is left

A device is idle for over a third of the season, though nearly never while a waiting job fits. Stated windows cut the calendar into holes that long windows do not fit, so the slowest 1% of jobs take ten days.
That is longer than under the first rules, under which a quarter of the jobs never got a result. Placing stated windows, or splitting long ones, would change what researchers asked for, so we did not try it.
