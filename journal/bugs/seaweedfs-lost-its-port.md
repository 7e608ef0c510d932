# SeaweedFS lost its port

**How it showed.** `TestSeaweedFS` failed once: the server stopped with `address already in use`.

**Found by.** CI.

**Cause.** The test let the system pick the ports, closed them, and handed them to the server. Those are the ports that outgoing connections take, and one did.

**Fix.** It takes them from `ports.Free`, as clusters do: below that range, and claimed against other tests.

**Test.** That one. The race was not reproduced.

**Cost.** None.

Another failure of that run was [a batch that had no room to leave](a-batchs-results-took-the-room-to-send-them.md).
