# The horizon broke earlier lineages

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A history that a rewind had given up could not be restored. After a recovery, the parent read as damaged, so a restore needed `--lineage`.
- **Cause.** A sweep emptied every ancestor, and left no word of that.
- **Fix.** A record names the ancestors whose last hash its lineage holds. Only those are swept, and they stay continued.
- **Test.** `TestTheHorizonEmptiesOnlyAncestorsThatAreContinued`
