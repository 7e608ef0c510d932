# A slow worker could fall two laps behind

**How it showed.** In the simulator, a worker with a slow link held a hash back for 5.1 s, where other timings of the same fault took under 3 s.

**Found by.** The simulator, while the notices of lost replies were being fixed.

**Cause.** A copy has 2.5 s to reach the epoch at which its lane was. One that got there at the last moment was given a new goal and another 2.5 s, though it was already that far behind.

**Fix.** After a lap of over a second, the next counts from that second, so the verdict comes within about 3.5 s.

**Tests.** `TestACopyThatOnlyJustMakesALapGetsNoWholeOther`, `TestAHamperedWorkerCostsLittleMoreThanADeadOne`.

**Cost.** None: no copy is called slow that is less than a lap behind.
