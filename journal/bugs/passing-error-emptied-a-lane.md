# A passing error at a start emptied a lane, and a bad sector stopped the start

**How it showed.** One failure to open a sound snapshot left the lane empty for good. One unreadable sector in the newest segment kept the node down.

**Found by.** A tester of the second release.

**Cause.** Every error on a snapshot counted as damage, and none on the newest segment did.

**Fix.** Only a missing file, a bad checksum or a sector that fails three reads is damage. Any other error stops the start, as does a file of which nothing can be read.

**Tests.** `TestOnlyLastingDamageCostsALaneItsEntries`.

**Cost.** None.
