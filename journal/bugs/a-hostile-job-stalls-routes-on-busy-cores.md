# A hostile job stalls other routes on busy cores

**Open.**

**How it shows.** `reprise audit hostile` allows a route 200 ms beside a hostile program. On seven cores, with five other audits on the same machine, `telemetry_step` stalled one for 489 ms (seed 3472926559).
On four saturated cores the longest was 325 ms, and 244 ms at ed40cd2. Nothing was lost, and every other check passed.

**Found by.** The audit, on the running system.

**Cause.** That of `telemetry_step` is not traced, and no fix was tried. The largest program stalls routes for 65 to 304 ms [even in a nearly idle cluster](../promise-check-13.md#the-largest-program-stalls-other-routes), after it has been compiled.

**Test.** Only the audit shows it. It depends on the machine's load, so a marked test would not be certain.
