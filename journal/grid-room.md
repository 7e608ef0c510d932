# The grid's room

Every journal node with the control lane holds the whole grid, twice. Bounds on counts did not add up to a bound on that, and a bound in bytes must
be the same on every replica and in every replay.

## The design

The grid charges each owner fixed prices, which are about what a node spends: 2 KiB for a live job, 512 bytes for a part, 96 and its length for a name in
a list, and 800 for a window. A forfeited window that touches no other freed time costs 128 until it has passed, and a failure that must be remembered
for its heirs 1 KiB and its text.

The room is a journaled input. Each leader of the control lane states half of its node's budget, once in its term.

An owner may hold no more than is then left of the room. One alone gets half, a second a quarter, and whoever holds little always gets in. That needs no
count of owners, and wastes no room on those who are idle. Past it, a job, a booking or a share is refused with `limit`. Nothing that runs is ended.

## Containment

The charges follow from requests alone. But a fault makes its victims give up their windows, and another job may fit only because of that. So such room
stays listed, as refunded quota does. A charge that needs it uses it up, and makes its job an heir.

## What else was considered

| | Why not |
|---|---|
| A bound for each job | Jobs add up. |
| One fixed room | What a node of 1 GiB can hold is less than the million windows that a large one carries well. |
| Keeping a failed job's windows charged until their time | One bug would lock its owner out for up to a year. |
| Listing freed room only where the grid knows its fault | Deleting one fault then changed who was another's heir, which the random lanes found. |

## Outside the account

Ended jobs and stored programs have bounds of their own, and ended jobs' request ids are bounded by the rate of starts and their ten minutes. A project
lists the refunds of 16,384 jobs, and keeps their faults. A booking that needs an older refund makes no heir.

## Measured

With the smallest room, 512 MiB, the most that any charge needed was 24 MiB for `corvane`'s jobs and windows, 108 MiB at four times their number, 132 MiB
for four times `stream`'s, and 56 MiB in the 90-day calendar. Messages were thinned for those runs, since they take no room.
