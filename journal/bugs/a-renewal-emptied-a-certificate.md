# A renewal on a full disk emptied a certificate

**How it showed.** `reprise cluster renew` on a full disk left a node's key or certificate empty. An empty certificate could not be renewed, since the old one is the pattern of the new, and its node could not start. `revoke` and step 2 of `replace-authority` use the same code.

**Found by.** A tester, on the running system.

**Cause.** `writePair` wrote over both files in place. The one other such write was the table that `add-journal` and `replace` append to `reprise.toml`: half of it made the file unreadable.

**Fix.** `disk.ReplacePaths` writes both files under temporary names, and only then renames them. A replaced file keeps its mode, its owner and the symbolic links to it, as it did when it was written in place. An append that fails is cut off again.

**Limits.** The command must be able to create files in the folder that holds the key, and only root can keep another user as its owner.

**Tests.** `TestAFullDiskLeavesTheFolderAsItWas`, `TestARenewedKeyKeepsItsModeAndItsLink`.
