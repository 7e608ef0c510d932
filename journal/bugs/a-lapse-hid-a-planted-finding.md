# A lapse hid a planted finding

**How it showed.** `TestSmallWorkload` failed once. The run passed every check, but the plant "a scope that takes in the service" was not reported with its expected words.

**Found by.** CI.

**Cause.** The test's. News had missed an agent for 313 ms, which is logged as a lapse. The plant changed that fault too, so it no longer passed for a lapse, and its findings took up all five examples.

**Fix.** That plant leaves lapses alone. "A lapse that lists the service" covers them.
"A scope that is too small" leaves them alone too: a lapse that it had emptied could pass for the fault that it wants found.

**Test.** That one, with the same expected finding.

**Cost.** None.
