# System V memory counted against no limit

**How it showed.** Found by reading. A script on a runner could fill segments and detach them, or fill message queues, far beyond its `--memory`.

**Cause.** No process holds those, and `/proc/sysvipc` shows only the namespace of whoever opens it.

**Fix.** The sandbox opens those tables before the script's code runs, and passes them to the host, which counts them among its files. To forbid the calls would break the libraries that use them.

**Test.** A row of `test_a_script_that_cannot_finish_fails_and_says_why`.

**Cost.** Three requests at a start, and three reads at each look. Descriptors in flight still count for nothing.
