# An undone call took a `recv`'s timeout

**How it showed.** A public service failed on a call, and [went back to its `recv`](../failed-calls.md). That then never timed out, so the service waited until another call came. No release had this.

**Found by.** A test of another change, whose last call happened to be a bad one. Every earlier test of small calls ended on a good one.

**Cause.** A process kept its deadline only beside a large call, which was at first the only kind to be undone.

**Fix.** It keeps it beside any call that may be undone.

**Test.** `TestARecvKeepsItsTimeoutThroughFailedCalls`. One earlier test had leant on the bug, as its last call came just when its timeout of 3 s ran out. It now waits 4 s, and expects the same.
