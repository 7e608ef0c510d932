# A sampler read missing shots as zeros

**How it showed.** A device measured 1 in all 100 shots and returned only counts. Qiskit's `BackendSamplerV2` gave `{'0': 100}`, and our `Sampler` a bare `KeyError`.

**Found by.** A tester, on the running system. The author of the fix found that the `Estimator` divided by the shots asked for, even if the device kept fewer.

**Cause.** The result left out `memory` and reported success. Qiskit reads that as zeros.

**Fix.** A circuit's label says what was asked for, so any process can check its outcome. One without the single shots that were wanted, or without counts, fails and names the device. The `Estimator` divides by the counts' sum.

**Test.** `test_samplers_refuse_a_device_without_single_shots`, `test_missing_counts_are_refused_by_name` and `test_an_estimate_is_over_the_shots_that_the_device_kept`.

**Cost.** Samplers do not run on such a device. Its provider can return `Sampled`.
