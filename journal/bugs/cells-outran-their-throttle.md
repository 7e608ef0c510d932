# Cells that caught up outran their throttle

**How it showed.** A change that only shifted timing failed `TestWorkersStayWithinTheirMemoryWhileNoLaneTakesABurst`. Without it, 7 of 32 timings of that seed passed the test's limit of 1,024 KiB too, with up to 1,382.

**Found by.** The author of [another fix](logs-stood-still-after-a-restart.md), while running the simulator's tests.

**Cause.** On a full disk, crossings wait in memory, and the manager tells a jammed worker's cells to wait. That word takes a turn of each actor. A cell with many epochs to catch up on sent all of theirs before it came.

**Fix.** A copy itself stops a cell that sends into a jam, until its next tick. The same 32 timings hold 476 to 524 KiB.

**Test.** `TestCellsThatCatchUpDoNotOutrunTheirThrottle`.

**Cost.** On a worker whose disk is full and whose crossings have jammed, such a cell waits up to 250 ms longer.
