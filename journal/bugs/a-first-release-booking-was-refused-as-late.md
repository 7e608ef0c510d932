# A first-release booking was refused as late after its upgrade

**This is open.** The caller gets a clear error, and no result is wrong.

**How it showed.** `test_an_open_booking_streams_and_takes_back_its_rest_after_an_upgrade[6c412bb]` failed in one of three full runs, at 3af02a59, with a load of 54 to 82 on 32 cores. The booking's next command ended as `revoked`.

**Cause.** The full stop revokes an open window. The first release's session program books the rest again for half a second from now, and gives up if that is refused. The job's log shows that the grid saw the request 493 ms later, and refused it as `late`.
We did not trace whether the load or an idle cluster's long epochs took that time. The program is in the journal, so no later release can change it.

**Tests.** It shows only by chance. The test is unchanged.
