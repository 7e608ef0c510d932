# A stated start was refused as late after an idle epoch

**How it showed.** `test_an_open_booking_streams_and_takes_back_its_rest_after_an_upgrade[6c412bb]` failed in one of three full runs, at 3af02a59, with a load of 54 to 82 on 32 cores.
The first release's session program books the rest of a revoked window for half a second from now. The grid saw the request 493 ms later, and refused it.

**Cause.** A cell's clock is its last marker's. After a second without inputs, markers come only every 500 ms, so a client's message can meet a clock that is that old. We infer that the load only stretched the test's
pauses past that second. Any program that answers a client with `book(at=now() + 0.5)` could fail on an idle cluster.

| Option | Verdict |
|---|---|
| Hold the first message after a pause until a fresh marker | It adds a seal's time to each step of a slow loop, and does nothing for a request that load delays. It was [built for timers](a-timer-ended-early-on-an-idle-cluster.md). |
| Shorter idle epochs | It only narrows the hole, and an idle cluster's journal grows faster. Not built. |
| Grant the rest of the window, if the start was in time by the cell's clock | Chosen. At most a second and a tenth of the window are cut. |

**Tests.** `TestAStatedTimeSurvivesAnIdleEpoch` plays it in logical time. The upgrade's test is unchanged.
