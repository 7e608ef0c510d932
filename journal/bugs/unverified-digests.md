# The last worker dies of its own digests

**How it showed.** With one worker left under load, it and the lane's leader grew by 90 MiB a minute until they died.

**Found by.** A tester of the second release.

**Cause.** Both kept every digest until two copies agreed on it.

**Fix.** A copy holds a 128th of the cells' share in digests, and reports only those, which bounds the leader too. Later ones wait on its disk
until verification goes on.

A full disk can itself stop verification, and the digests then grew in memory as before. A worker whose live heap has passed three fifths of
its budget now drops them, and the copy starts from its checkpoint when they are due. Dropping sooner could restart a copy for ever while it catches up.

**Tests.** `TestUnverifiedDigestsWaitOnTheDiskAndAreAllReportedInTheEnd`, `TestWithAFullDiskUnverifiedDigestsAreDroppedAndDerivedAgain`.

**Cost.** While one shard of a lane lacks a second copy for long, the logs of the lane's other shards also stop at that bound.
