# A caller's flood ended a service

**How it showed.** One researcher's job called faster than another's service answered. The service ended with "out of memory", though its own data took a fifth of its limit.

**Found by.** A tester, on the running system.

**Cause.** The census held three things against the program's limit that outsiders decide:

- Waiting messages, up to half of the limit, whatever the program held.
- An entry of 96 bytes for each waiting call, which the mailboxes' room left out. Tiny calls so took 92% of the limit.
- The same entry for each call that was taken and not answered, for an hour and with no bound.

**Fix.** In semantics 3 the census still counts these, so a worker sees them, but does not hold them against the limit (`KeepsMailApart`).
Open calls may fill as much as the limit, 2.8 million by default, and a further one gets `mailbox_full`. That is the only new refusal, and a job that meets it was over its limit before.
Charging the entries to the mailboxes' room, or shrinking that room as the program grows, would have refused bursts that a service used to absorb.

**Cost.** A flooded part can hold 1.9 times its limit. With [results waiting too](waiting-calls-destroyed-results.md) and millions of calls unanswered, it can hold three times.
That [can take a worker past its memory](flooded-parts-overfill-a-worker.md).
A checkpoint's census threshold can now be up to four times the limit.

**Test.** `TestOutsidersCannotEndAService`, `TestAServiceThatLivedMeetsNoNewRefusal` and `TestAFloodDoesNotExcuseAProgramsOwnData`.

**In semantics 4.** A message that a process has taken is the program's own data, so one large call, or a flood that the service passed on, could still end it.
Outsiders now get [only the memory that is free](../pricing-messages.md). See `TestOneLargeCallCannotEndAService` and `TestAFloodThatIsPassedOnCannotEndAService`.
