# Outsiders get only free memory

## Problem

A call was decoded before its size was known, and was then held against the mailbox's room, whatever the program had free. So one caller could
[end](bugs/a-callers-flood-ended-a-service.md) or [pause](bugs/refused-calls-froze-a-service.md) another's service, or [take its worker past its memory](bugs/flooded-parts-overfill-a-worker.md).

## Rule

A call or a client's message has a price, which one pass over its bytes gives without allocating. It is taken only if the job has twice that free, counting all that outsiders have sent already.
The second half is for the copy that `send` makes. Whatever the program then keeps or passes on, it stays within its limit. The [specification](../docs/specification.md#inside-a-cell) has the figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Against what? | The free memory | A maximum that the service declares: a new setting, and many small calls that it passes on would still end it. |
| When? | On arrival | On delivery, with messages waiting packed: bursts would fit as before, but clients find a rejection by the epoch in which their message was saved. |
| Who pays for decoding? | The step that takes the message | Nobody: a quick handler would let callers use a worker's cores without any ceiling. |
| How is garbage told from data? | A count before refusing, which is free and ends no program | The last census: a service that allocates nothing more would refuse for good. A real census: a caller could bring on its cost, or its verdict. |

Only the chosen ones were built. A count that finds room leaves a 64th of the limit until the next. One that finds none is repeated for at most a tenth of the time, unless the program allocates.

## Costs

- A service whose own data takes over half of its limit absorbs smaller bursts than before. At 800 KiB of 1 MiB, it has under 200 KiB for waiting calls, where it had 512.
- A job that is over 97% full takes no calls, and only short messages from clients.
- A job that gets calls or large messages and makes garbage is counted each time that it has allocated its free memory, not half of its limit. At 90% full that is about six times as often.
- A program that itself makes many times more of each message than it was sent needs [the undoing of large calls](bugs/one-call-ended-a-service.md), or a supervisor.

## Second reading

On real processes, a service of 16 MiB outlived calls larger than its free memory, and a flood that it passed on. A flood [paused none](bugs/refused-calls-froze-a-service.md).
A job of 64 MiB that made 100 kB of garbage for each message answered 600 in 3.1 s when about half full, and in 4.2 s at about 95%.

Two things broke. Four flooded services [still overfill a worker](bugs/flooded-parts-overfill-a-worker.md), so that known issue is listed again.
And a job that its own data or its callers had filled rejected every client message, so its owner could not tell it to make room. Whoever may send one may also cancel the job,
so clients' messages now have a 64th of the limit whatever is free. See `TestAFullServiceStillHearsItsClients`.
