# The gateway's tests failed on a loaded machine

**How it showed.** Once they no longer repeated `unavailable`, two full runs of the checks on a loaded machine each failed some, with "cannot reach a majority".

**Found by.** A full run of the checks.

**Cause.** Up to 32 whole clusters ran at once in one process, beside tests that move hundreds of megabytes. They starved each other for over a second.

**Fix.** Three run at once, and the large ones alone. No test's limits or workload changed. Beside six busy loops on four cores, one run of two had failed before, and none of four did after.

**Cost.** The package takes about twice as long.
