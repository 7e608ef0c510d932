# A worker that ran on through a recovery was heard too soon

**How it showed.** By reading. A worker left running offered its crossings and digests at its first new link, and learnt of the recovery only from a later
answer. A leader holds an offer for 2 s, so one from a history that was given up could be saved. An agent never learnt of it.

**Found by.** A review of the code.

**Cause.** Only a lane's assignments told of a new era.

**Fix.** Introductions name the last recovery. A journal node refuses a link from a node that knew an earlier one, and that node starts afresh.

**Tests.** `TestANodeThatRanOnThroughARecoveryIsNotHeardUntilItStartsAfresh` and `TestWorkersThatRunOnThroughARecoveryBringNothingThatWasGivenUp`.

**Cost.** Agents of earlier releases and those of the providers' kits do not introduce themselves, and must be restarted by hand, as the steps say.
