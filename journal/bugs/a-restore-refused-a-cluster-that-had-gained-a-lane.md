# A restore refused a cluster that had gained a lane

**How it showed.** After `add-lane`, the manual's "keep the old folder" ended with "configure the new one with at least as many". Only an edit of `lanes` helped, which the manual forbids.

**Found by.** An independent tester (a model), following the manual.

**Cause.** `lanes` counts those that a cluster was founded with. The restore took it for all that the new cluster may have.

**Fix.** The restore adds the lanes that the configuration lacks, where a founding with that many would put them. The nodes then stand as after `add-lane`, which every release can read.

**Test.** `TestARestoreAddsTheLanesThatItsConfigurationLacks`.
