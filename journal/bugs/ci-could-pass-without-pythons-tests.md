# CI could pass without Python's tests

**How it showed.** With one Python package missing, all of Python's tests were skipped, and the checks passed.

**Found by.** An earlier review, by reading.

**Cause.** `scripts/test` asks only for Go, so that anyone can run it.

**Fix.** `.ci/run` sets `NEED_PYTHON=1`, which makes that a failure.

**Test.** By hand, with a `python3` that lacks the packages.
