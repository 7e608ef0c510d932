# SeaweedFS lost its port

**How it showed.** `TestSeaweedFS` failed once: the server stopped with `address already in use`.

**Found by.** CI.

**Cause.** The test let the system pick the ports, closed them, and handed them to the server. Those are the ports that outgoing connections take, and one did.

**Fix.** It takes them from `local.FreeAddresses`, as clusters do: below that range, and claimed against other tests.

**Test.** That one. The race was not reproduced.

**Cost.** None.

**Another failure of that run is not fixed.** At a load near 200, `TestUnreadResultsAreChargedAndMakeWayForAReader` got `resource_exhausted` for its whole batch, before any result. It then passed 105 runs of 105.
By reading, the batch's waiting results can fill the caller's room before the first is sent, since the test's room of 32 MiB is too small for look-ups to wait. The refusal says to retry, and loses nothing.
Making them wait at half of that room was tried: 25 runs then took over 70 s, and it was dropped.
