# The benchmark printed a wait of zero

**How it showed.** A run with no calm second, or no outage, reported a p99 of 0 ms for those, which reads as a perfect result.

**Found by.** A review of the benchmark's reports.

**Cause.** The percentile of no samples was 0, and was printed like any other.

**Fix.** Every time in a report has one type, which prints `null` or `-` when nothing was measured.

**Tests.** `TestAWaitWithoutSamplesIsNoNumber`.
