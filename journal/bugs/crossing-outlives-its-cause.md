# A recovery may keep a crossing whose cause is lost

**Open.**

**How it shows.** By reading. A lane loses only the end of its last epoch, and another has stamped a crossing that this end caused. The epoch does not balance, which is
recorded as a divergence, and the cell's next crossing to that lane passes for a repeat.

**Cause.** No log shows which input caused a crossing, so the [plan](../recovery.md) trusts a last epoch if nothing else needs a cut. Always cutting before such a stamp
would discard what the sound lane saved afterwards, even where the survivor lacks nothing. A fix would run the cells inside the recovery.

**Test.** `TestACrossingDoesNotOutliveItsCause` is expected to fail.
