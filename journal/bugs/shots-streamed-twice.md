# A provider's shots were streamed twice

**How it showed.** A device reported each shot as it took it, and returned them all as `Sampled` to get counts. A streamed command of 100 shots gave 200, and a session's counts summed to 200.

**Found by.** A tester, on the running system.

**Cause.** Both kits streamed all of `Sampled`, whatever had been reported before.

**Fix.** They stream only the shots that have not been reported.

**Test.** `TestSampledRepeatsNoShotThatWasReported`, and in Python `test_sampled_repeats_no_shot_that_was_reported`.

**Cost.** None.
