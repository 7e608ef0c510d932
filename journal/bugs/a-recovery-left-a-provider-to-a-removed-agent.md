# A recovery left a provider to its removed agent

**Found by.** An independent tester (a model).

**How it showed.** After a rewind past an agent's replacement, the successor was refused at every start, and the devices stayed down.

**Cause.** The recovery repeats the removal in its first topology, but only an operator's change of the topology told the grid.

**Fix.** The control lane's leader also tells the grid once in each term.

**Tests.** `TestTheGridHearsOfRemovalsThatNoRequestMade`.
