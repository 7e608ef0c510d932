# A stray file stopped the sweep

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** With a stray file among a kept job's claims, a move of the horizon never ended.
- **Cause.** It was taken for a damaged claim.
- **Fix.** Only names of claims and pins are read.
- **Test.** `TestARestoredClusterNeedsNoOtherArchive`
