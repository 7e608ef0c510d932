# The way back from an upgrade ended the archive

**How it showed.** An operator copied the stopped folders, upgraded, and went back to the copies, as the guide said. No lane was archived again: "holds another cluster's journal; give each cluster its own archive". A new archive was refused once `keep_local` had passed, and a restore returned the run that had been given up.

**Found by.** A tester, on the running system.

**Cause.** The guide left out that the archive must be copied too. Only a later era may fork an archive, and a return to copies begins none.

**A first fix.** The guide had the operator delete the other run's objects from a copy of the archive, by hand.

**Fix.** Putting folders back is a recovery, so it draws a [lineage](../lineages.md) with its own prefix. The archive then has two histories of which neither holds the other, and a restore refuses until the operator names one.

**What that left.** Copies that started without `--accept-loss` still confirmed inputs, which were never archived. The start now asks the archive, and a lane whose logs are behind it waits. `--rewind` goes back with the archive in place.

**Tests.** `TestARestoreAfterFoldersWerePutBackReturnsTheRunThatIsNamed`, `TestFoldersThatAreBehindTheirArchiveServeOnlyOnceTheyAreRewound` and `TestOldFoldersThatStartedWithoutTheirArchiveStopServingWhenItReturns`, on real nodes.

**Limit.** While the archive is down, copies of every folder look just like a restart, and serve until it returns. To wait for it would let its outage keep a sound cluster from starting.
To draw a lineage unasked would let a forgotten image pass for a recovery that nobody chose.
