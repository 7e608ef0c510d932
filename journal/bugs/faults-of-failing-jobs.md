# The faults of failing jobs had no bound

**How it showed.** 365 jobs of 256 parts failed one after another, each with 4 KB of text, and all journal nodes ran out of memory.

**Found by.** A tester of the second release.

**Cause.** Each part raised its own fault, and a fault was kept for ten minutes whatever its size.

**Fix.** In semantics 3 only a job's first failure raises a fault. Its text counts toward the room for ended jobs, and the fault is forgotten
with them. One that has freed device time must stay to name the heirs, and is charged to [its owner](../grid-room.md).

Ended jobs were also kept for 10 s whatever their sum. Past 32 MiB they now go at the next epoch, and the catalog answers for them. Past 1,024 faults,
as a flapping device makes, one is kept for only 10 s after its scope could last grow.

**Tests.** `TestFailuresLeaveLittleBehind`, `TestLargeResultsThatComeTogetherAreNotAllKept`, `TestAFlappingDevicesFaultsAreForgottenSoon`, `TestAProjectListsOnlySoManyRefunds`.
