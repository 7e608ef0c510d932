# A timer ended early on an idle cluster

**How it showed.** A job that slept for a second after a client's message could wake after half a second.

**Found by.** The author of the fix for [a late stated start](a-first-release-booking-was-refused-as-late.md), by reading.

**Cause.** A cell's clock is its last marker's, and an idle cluster has one every 500 ms.

**Fix.** A message or result that ends a lane's idleness waits for the marker that it brings on. It waits 200 ms at most, and not at all if markers have stopped, so lanes still go on without the control lane. No rule of the machines changes.

**Test.** `TestAMessageThatEndsIdlenessMeetsAFreshClock`.

**Cost.** After a second without inputs, the first takes one seal longer. While the control lane has no leader, the clock stands still, and a timer that is set then still counts from the last marker.
