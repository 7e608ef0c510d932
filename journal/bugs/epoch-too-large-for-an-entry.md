# An epoch too large for an entry

**How it showed.** A provider of 60 devices failed under 120 jobs of 256 parts. The data lane's leader exited with `an entry holds from 1 to
50331648 bytes`, and so did the next, and again after every restart.

**Found by.** A tester of the second release.

**Cause.** A marker and its decisions were one entry. Under semantics 1 and 2 an order to stop is outside every budget, and the grid derives
the same one at each start, so a smaller order helps only later epochs.

**Fix.** An epoch that does not fit goes in pieces of 8 MiB. Each ends with an input of `KindPiece`, which names the cell that the next begins
with. The ledger keeps that cell, so a new leader goes on from there. Until the last piece the leader admits nothing for cells, and copies do
not run. A host sends a piece only when asked for it. Decisions and hashes are unchanged, and readers of history skip the new kind as bookkeeping.

An epoch that fits is never cut.

**Tests.** `TestAnEpochTooLargeForAnEntryRunsAndReplays`, `TestANewLeaderGoesOnBetweenTwoPiecesOfAnEpoch`,
`TestACopyWaitsForTheLastPieceOfAnEpochAndIsFedMeanwhile`. The simulator's epochs are too small to be cut; it was run once with pieces of 60 bytes.

**Cost.** A new kind of input, and a field in the ledger. The lane's inputs wait while the pieces commit.
