# An upgraded machine kept a key that had been replaced

**How it showed.** On a cluster upgraded from an earlier release, `replace-signing-key` said to copy `NAME.keys`, and the nodes then went on signing with the old key, with no sign of it.
After `renew`, the files that the command lists left each journal node unable to start again. No release had this.

**Found by.** Following the commands' instructions on machines with separate folders.

**Cause.** A node that still had `signing.key` and `NAME-api.key` ignored `NAME.keys`, though new keys are handed out only there.

**Fix.** On a machine, `NAME.keys` counts whenever it can be opened. Only the operator's folder, which has `ca.key`, goes by its plain files.

**Test.** `TestAMachineWithTheFilesOfAnEarlierReleaseTakesUpTheKeysThatItIsHanded`.
