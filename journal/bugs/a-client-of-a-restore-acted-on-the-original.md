# A client of a restore acted on the original cluster

**How it showed.** A cluster was restored under its addresses and credentials, and a Python client started job 1 there. Then the original disks were put back.
The client's `cancel()` raised `data_loss`, but only after it had cancelled the original's job 1.

**Found by.** A tester, by reading, and another on the running system.

**Cause.** A node that knew of no restore served a client that named one, since a node with an empty folder has yet to hear of its cluster's.

**Fix.** Such a node answers `unavailable`, and says why. Not `data_loss`, since it may be only one empty or stray node, and the client should try the others.

**Test.** `TestAClientOfARestoreIsNotServedByANodeThatKnowsOfNone`. On real processes, the other job then ran on.

**Cost.** With the original disks back, such a client waits out its timeout in each call, until it is opened anew.
