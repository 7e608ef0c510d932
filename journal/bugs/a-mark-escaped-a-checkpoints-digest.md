# A crossing's mark escaped a checkpoint's digest

**How it showed.** A checkpoint passed its check with one bit of a saved crossing flipped. No release has it.

**Found by.** `TestTheDigestCoversEveryBitOfACheckpoint`, which we had not run with the change.

**Cause.** That bit had been part of the kind, and now says that a crossing is [followed](../gathered-crossings.md). The digest covers the kind without it.

**Fix.** Only a lane sets that bit, so a checkpoint that has it is refused.
