# A recovery asked for digests that were gone

**How it showed.** After a recovery, the chain of hashes asked a lane for the digest of an epoch that its ledger no longer had. The simulation panicked. A real control lane indexes the same way, and a data lane would have reported that it "has dropped its digests", so no epoch would have been verified again. No release had this.

**Found by.** The simulator, in one of 3,200 fresh seeds (2701101803664).

**Cause.** [The fix for a dead lane](a-dead-lane-filled-the-sound-lanes-disks.md) left all unchained digests out of the archive's ledger, which stands in for the entries that a log lets go. We had argued that a segment goes only once its last epoch is chained, so nobody asks again. But a recovery can cut the control lane back to before those hashes.

**Fix.** The archive's ledger keeps the digests while they are few, which is always but in a stall. If it lacks them, the replica folds its own entries once more before it lets them go. So a log's base is whole, as in every release.

| Option | Why not |
|---|---|
| Always keep them in the archive | It grows with the square of a stall's length again. |
| Let a log begin only at a segment whose ledger is whole | If hashes lag for long under overload, no segment is, and the disk fills. |
| Save a whole ledger at every second, fourth, eighth segment | Each archived ledger is folded from the one before, so what one drops is gone from all later ones. |

**Test.** `TestTheChainGoesOnAfterARecoveryHasCutOffHashes`, and `TestALogThatLetsPartOfAStallGoKeepsItsDigests`.

**Cost.** After a stall, each replica reads the stall's entries once more.
