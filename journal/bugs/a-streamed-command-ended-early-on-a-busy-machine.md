# A streamed command ended early on a busy machine

**How it showed.** At a load near 200 on 32 cores, `test_a_shot_keeps_all_that_its_device_says` failed in two runs of four. The one that was kept had 2,700 of 4,000 shots, which is three whole pieces. Twenty runs at a load near 120 passed.

**Found by.** A run of all tests.

**Cause.** Unknown. By reading, the fourth piece failed with an error, but the test did not say whether the outcome had one.

**Fix.** None.

**Test.** That test, which now names the error.
