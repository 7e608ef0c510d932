# The revoked first token was an operator's again after a restart

**How it showed.** At a restarted node with no majority, the revoked first token could list nodes and declare one lost, and no other operator could.

**Cause.** Only the grid held tokens, and the configured one counted as valid until the grid said otherwise.

**Fix.** Each journal node keeps the operators' hashes and revocations in its file `operators`. Without a majority it adds up what all journal nodes that are up remember. `token create` and `token revoke` spread an operator's before they answer. A node without the file, as after an upgrade or a restore, derives it from its log.

A node with neither file nor log lets no token in until a peer that has one has told it, or a majority turn out to be as empty, as at a founding. Unless its archive shows the cluster to have run, it still tells its status, which the founder of a new cluster needs.

**Tests.** `TestWhatIsRevokedEndsEverywhereAndStaysEnded`, `TestAnEmptyNodeHonoursNoCredentialUntilAPeerHasToldIt`.

**Still open.** A node that was down or cut off at the revocation, or is back on an old disk, cannot know of it until it reaches any node that does. Till then the token can ask it for the cluster's status or declare a loss, and a journal node's key can read its journal. Alone, it cannot differ from a node that missed nothing, where an operator must be let in. `lost` counts only at the nodes that it reaches, and those would tell. `TestALoneNodeThatMissedARevocationRefusesTheCredential` shows it, and is expected to fail. So is `TestALoneEmptyNodeWithNoArchiveTellsARevokedTokenNothing`, for the status at an empty node.
