# A node with an empty disk passed for having its files

**How it showed.** In a full run of the checks, `TestDisksThatAreReplacedInTurnLoseNoFile` failed: `reprise cluster wait` returned before the wiped node had a job's file. An operator who went on to wipe the other disks could have lost it.

**Cause.** The other holders judge whether a node has their files. They ask once a second, and take a new file's spread on trust for 3 s. A node that was wiped and healthy again within that time went unnoticed.

**Fix.** Each holder says for how long it has taken another's files on trust, and each node says how long it has run. Trust that is older than a node's start does not count.

**Tests.** The same, unchanged, and `TestWordFromBeforeANodesStartVouchesForNoFile`.
