# A restore changed the rules in silence

**How it showed.** `reprise restore` of a released archive put semantics 3 in force, and said nothing. The operator learnt of it when the workers and the providers' agents stopped.

**Found by.** A tester of the fix for [commands that ran again](command-runs-again-after-a-recovery.md), on the running system.

**Cause.** Only a recovery had been given a warning.

**Fix.** The restore says so, and what to upgrade.

**Test.** `TestAStoppedClustersFolder`, for the archive of each version.

**Cost.** None.
