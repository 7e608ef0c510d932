# The Estimator gave wrong values for projectors

**How it showed.** The observables `+Z`, `-Z` and `1I` gave 0, 1 and 0, for 1, 0 and 0.5.

**Found by.** A tester of the second release.

**Cause.** Labels went to `PauliList`, which reads a leading `+`, `-` or `1` as a phase.

**Fix.** Each projector is expanded into Paulis first. A term with more than ten is refused, since each doubles the terms.

**Test.** `test_the_estimator_reads_projectors`.
