# A late worker kept copies beside idle ones

**How it showed.** A [late worker](../late-copies.md) gave twelve of its sixteen copies to one spare, and kept four for good, though eight more spares were idle. No release had this.

**Found by.** A model's reading of the fix for copies that bounced.

**Cause.** That fix let a worker take a late one's copy only within a third of its cores. But the choice of that worker still named the fullest within half, which then refused.

**Fix.** The choice goes by the same third, if the worker that leaves is late.

**Test.** `TestALateWorkersCopiesGoToAsManyIdleWorkersAsTheyNeed`, which also passes with neither fix.
