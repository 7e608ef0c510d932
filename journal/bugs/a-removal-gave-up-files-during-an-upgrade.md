# A removal gave up files during an upgrade

**Found by.** An independent tester (a model).

**How it showed.** During an upgrade from 794c98bf, a lane grew from one replica to three, and the first died before it had handed over its files. `cluster remove` gave them up without `--accept-loss`.

**Cause.** Semantics 5 cannot save that debt, and only lanes that still had one replica were suspected of one.

**Fix.** Every node that had left a data lane was suspected. That went with [the protocol](../ending-a-protocol.md): semantics 6 and 7 both save the debt, so an upgrade from 00ee13eb never had the bug.

**Test.** `TestDuringAnUpgradeARemovalWaitsForTheFilesOfALaneThatHasGrown`, now under semantics 6.

**Cost.** None.
