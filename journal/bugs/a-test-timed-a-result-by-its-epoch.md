# A test timed a result by its epoch

**How it showed.** Under load, `test_work_at_a_windows_end_gets_one_outcome_and_the_next_owner_starts_on_time` found the next owner's result dated up to 113 ms before its window.
With eight clusters and other tests on four cores, 13 of 48 runs failed, all in that way.

**Found by.** A tester, who ran the Python tests under load.

**Cause.** The test was wrong. A record has the time at which its epoch began, and [an input belongs to the epoch in which it is appended](../../docs/specification.md#lateness).
The test allowed 50 ms for that, and an epoch of a starved cluster lasts longer.

**Fix.** The next owner now replies when it has its result, and the test reads its own clock when that comes. It allows 10 ms. On one machine, logical time is that clock's.

**Test.** Under the same load, 48 of 48 runs passed. An agent that was made to run 55 ms ahead failed 4 of 4.

**Cost.** The reply takes about 10 ms, and far longer on a starved machine, where it can hide an early start.
