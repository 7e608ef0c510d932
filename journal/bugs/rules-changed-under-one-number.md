# Rules that changed under one number

**How it showed.** Data that commit 5aa794a wrote made the workers of ed40cd2 exit, or its replay report a divergence. Both say semantics 2.

**Found by.** A tester of the second release.

**Cause.** Between the two, a saved loan gained a field, and three changes added records. The fixtures were recorded again each time, and had no saved loan.

**Why it cannot be told apart.** A seal holds only the number of its rules, and a checkpoint only its format. Neither names a build, and one cluster may
have run both. The loan's bytes have no tag, so either layout can be read as the start of the other. Trying each old rule until the hashes match would
accept exactly the changed histories that replay exists to catch. 5aa794a was no release, so its data is not supported.

**Fix.** The releases are 6c412bb and ed40cd2. The second's corpus was recorded again from that commit, with loans, calendars of real programs under faults,
notices and a ledger's streams, and its folder with a job that still holds a loan. `TestTheFixturesOfReleasesNeverChange` pins every fixture of both.
`TestRollingUpgradeFromEachRelease` builds each, and upgrades it with jobs that hold windows, wait for a device and form a group.
