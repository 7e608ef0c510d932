# A child held a port that had only been tried

**How it showed.** `TestABusyJobOpensOnTheRecordsOfItsFault` failed once, at a load of about 200. Its journal node could not start ("address already in use"), yet that port refused connections right afterwards. So whatever held it did so for a moment only.

**Found by.** A full run of the checks.

**Cause.** `ports.Free` tried a port by listening on it and closing it. A child that another goroutine forks just then has a copy of the socket until its exec, so the port stays taken. The tests of the web pages start browsers while others choose ports, and a starved child is slow to reach its exec.

**Fix.** The trial binds without listening, and holds the lock that keeps forks out.

**Test.** `TestAChosenPortIsFreeWhileChildrenStart` failed 20 runs of 20 before, with the same error, and none of 60 after.

**Untraced.** Nothing recorded who held the port in that run, and the browser test's own failure was not reproduced. This cause fits the output, but so would [another program that holds no claims](test-lost-its-port.md).
