# Spilled parts' commands came back all at once

**How it showed.** 128 short windows with 8 MB of circuits each came near within a second, and workers of 1 GiB reached 1.8 GiB.

**Found by.** An independent tester (a model).

**Cause.** The near commands of spilled parts were read back and kept, and all were encoded for sending in one go.

**Fix.** They stay on the disk but for the moment of their sending. One look sends about 8 MiB of large flights, each job's earliest first.

**Test.** `TestManyLargeFlightsLeaveAFewAtATimeAndHoldUpNoOtherJob` and `TestASpilledPartsCommandsWaitOnTheDisk` in `internal/exec/worker`.

**Cost and limits.** A shard sends 32 to 56 MiB a second of large commands that were queued before their windows came near. Those that miss their windows fail, as on a slow link.
