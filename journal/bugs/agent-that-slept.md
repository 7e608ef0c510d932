# An agent that slept ran windows that were long over

**How it showed.** After its machine had been suspended for an hour, an agent started the commands that it had queued.

**Found by.** A tester of the second release.

**Cause.** It keeps time by the monotonic clock, which leaves a suspension out.

**Fix.** When the wall clock gains over 50 ms on that one, it starts nothing until the leader has told it the time again.

**Test.** `TestAMachineThatSleptStartsNothingUntilItKnowsTheTime`. **Cost.** One round trip after each step of the wall clock.
