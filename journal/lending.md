# Lending voided time without leaking a fault

This is the design of semantics 1. [freed-time](freed-time.md) keeps its blind ledgers, and opens their time to every job.

A provider outage voids half a minute of queue on each device. Giving that time to the next booking moves jobs that the fault
never touched, and leaving it idle wastes the scarcest thing that we have. Early trials, in a model of `corvane`:

| Rule | Outsiders moved | Devices idle |
|---|---|---|
| Append-only booking | | 35% or more |
| One kind of request for both free and voided time | a fifth | |
| Fault-blind calendar, never lend | none | 7% |
| Fault-blind calendar, and claims on voided time | none | 0.2% |

The last is what we built. The trials left open where a claim gets its time from.

## Why forfeits and a second blind ledger

The first plan was a pool that the fault itself fills, with each loan announced only when the lead time has run out and the
calendar can no longer grant that window. That protects the calendar, and is enough for one fault. It fails for two. Faults A and
B void time on one device; a job of B's scope claims, and gets the earliest hole in the pool. Delete A, and the pool is different,
so that loan moves, though the job is no part of A's scope. It also leaves a job without an answer until just before its window.

So a fault fills nothing. It revokes, the cell answers with a forfeit, and the forfeit fills the spare ledger. A forfeit is a
crossing, and the first containment test keeps crossings, so both ledgers are functions of requests and time alone. Forfeited time
never returns to the calendar, so there is nothing to wait out, and a loan is answered at once. The two ledgers are the same code.

We planted both alternatives in the random test (`TestFaultAwareLedgersAreCaught`, 30 lanes), by handing revoked windows over as
soon as the fault's epoch ends:

| Revoked windows go | Faults whose deletion changed an outsider |
|---|---|
| To the calendar | 137 of 565 |
| To the spare ledger | 97 of 565 |
| Nowhere, until forfeited (built; 4,000 lanes) | 0 of 75,755 |

The price is one more round trip before voided time can be lent, and that a released loan stays spare. On `corvane` at scale 0.25,
with its outage, devices were idle 0.37% and 0.46% of the time in two runs, of 12 and 20 s.

A released loan that is [movable](movable-windows.md) is the one exception, and goes to the calendar.

The weak spot is a long window. A job that fails while it holds an hour leaves that hour to heirs alone. Giving it back to the
calendar would pass the first test, since a release is a crossing too, but would put everyone on the device on an exposure path.

## The same rule, everywhere else

Whatever one job's answer depends on must be blind. That settled several smaller questions:

- A fault's scope comes from ledger holdings, even those that an earlier fault voided. Otherwise deleting the first fault would add
  jobs to the second.
- A request for a dead device is placed first and withheld afterwards. Choosing a live device in the grid would move the bookings on
  that one, so the cell does the dodging, by a request of its own.
- A forfeit credits the job, not its project. A refund would let another member book what it otherwise could not.
- A service keeps its name, and a job stays in its group, until its parts have ended, not until a fault terminates it.
- Ended jobs are forgotten by a weight that leaves out error texts and fault lists.

## What the random test found

It passed 30 lanes at once, which we took for proof. Thousands found two leaks, both in who is listed as an heir, and neither in
a window. The label on voided time is overlay, and it has to be as independent as a scope.

- Lane 257: fault A withheld a window and an agent restart revoked it. The label stayed A. Without the restart the window was
  granted and had no label, so a later borrower was an heir of A in one run only. A revocation now takes over the label.
- Lane 1290: a terminated job had not ended after 13 minutes, and its fault had been forgotten. A borrower of its windows was then
  listed under no fault, and without that fault, under the next. We had seen this case and judged it too rare to matter. A fault is
  now kept as long as a job that it terminated.

Both lanes stay in the test. After the fixes, 4,000 lanes gave 29 million comparisons and no difference.

## Time held without a record

A joint booking that a fault stops holds all its windows until its cell answers, and only the stopped one was logged. A simulator seed found a job that booked another
of those devices in that epoch, and was delayed by a path that the second containment test could not see. We could have excused whoever asks for a device that a reached job
has asked for, but that would also excuse real leaks. Every held window is now logged as waiting.
