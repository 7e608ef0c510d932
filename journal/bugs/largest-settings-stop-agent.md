# The largest settings and outcome stopped the agent

**How it showed.** The journal refused an input of 16 MiB and 17 bytes.

**Found by.** A tester of the second release.

**Cause.** Settings of 1 MiB stayed in the batch that then took an outcome of 15 MiB.

**Fix.** Settings close a full batch, as results do.

**Test.** `TestTheLargestSettingsAndOutcomeFitTheirInputs`. **Cost.** None.
