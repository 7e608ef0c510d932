# A cluster was never healthy after a partial restore

**How it showed.** The outside check `years-disaster`, with seed 873460252, deleted a segment of the control lane and restored with `--partial`. The cluster served, but `reprise cluster wait` never returned: every node said that its catalog might lack jobs.

**Cause.** The catalog reports any stretch that it has had to skip, so that an operator puts the segment back. Here the operator had already given it up.

**Fix.** That is no problem once a restore has accepted a loss in the control lane. A question about a lost job still fails, and later damage is still reported by the archive's patrol.

**Test.** `TestAPartialRestoreSavesWhatLiesAroundALoss` now starts such a cluster.
