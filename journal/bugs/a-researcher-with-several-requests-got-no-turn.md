# A researcher with several requests waiting got no turn

**How it showed.** 150 researchers each submitted one job after another, which overloaded the cluster. One more asked for as much, but without waiting for each answer. She started nothing for 8 to 12 s, while each of the others had 10 to 17 turns.
With 300 of them, nine refusals in ten came after 2 s, and not at once.

**Found by.** An independent tester (a model).

**Cause.** A line that emptied forgot its rank, and a new one got the rank being served. So while newcomers kept coming, that rank stood still, and a line that had had one turn stayed behind them all.
And no wait was reckoned for an owner with nothing waiting, however many were ahead.

**Fix.** [An owner's rank outlives her line](../one-admission-rule.md#ranks), in every class, and the rank being served moves on with the work done. The wait that is reckoned includes all who are due.
Nothing is journaled or sent, so a leader of this release does so before `finalize` too.

**Tests.** `TestAnOwnerWithSeveralRequestsGetsTurnsAmongThoseWithOne`, `TestASingleRequestThatWillGetNoTurnIsRefusedAtOnce`, `TestSendersOfOneLargeRequestAtATimeGetNoMoreThanOneOfManySmall` and `TestEndlessNewcomersHoldNoLineStill`.

**Cost.** A researcher with one request can now be refused in a crowd, where she waited up to 2 s. On two shared cores, her longest gap was 1 s, and 3% of refusals were still late, as the pace changed while they waited.
In three of the audit's stampedes of starts on three crowded cores, others' longest stalls were 1,851, 445 and 827 ms, against 1,974, 786 and 730 before.
