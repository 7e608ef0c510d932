# A revoked token worked for a moment after a recovery

**How it showed.** A recovery gave up the revocation of an operator's token. A caller that kept trying was served in 3 runs of 6, between the lanes' first leaders and [the repeated revocation](a-recovery-revived-revoked-credentials.md).
That is long enough to create another token.

**Found by.** The author of that fix, who listed it as a limit.

**Cause.** A node's table of tokens went by the grid alone. And a node with an empty disk listed none of the archive's revocations until it had read the grid's tokens, so it might repeat none.

**Fix.** After a recovery, each reading of the table adds the revocations that the node or the archive knows. A node lists those whatever else it knows.

**Tests.** `TestARevokedTokenWorksAtNoMomentAfterARecovery` on real nodes, `TestARevocationThatARecoveryGaveUpHoldsBeforeTheGridHasItAgain` and `TestANodeWithAnEmptyDiskKnowsTheRevocationsInTheArchive`.

**Cost.** None known.

**Limit.** A node that has no notice, or whose archive has not answered yet, cannot know of the revocation.
