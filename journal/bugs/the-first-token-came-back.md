# The revoked first token was an operator's again after a restart

**How it showed.** At a restarted node with no majority, the revoked first token could list nodes and declare one lost, and no other operator could.

**Found by.** A tester, on the running system.

**Cause.** Only the grid held tokens, and the configured one counted as valid until the grid said otherwise.

**Fix.** Each journal node keeps the operators' hashes and revocations in its file `operators`. Without a majority it adds up what all journal nodes that are up remember. `token create` and `token revoke` spread an operator's before they answer. A node without the file, as after an upgrade or a restore, derives it from its log.

A node with neither file nor log lets no token in until a peer that has one has told it, or a majority turn out to be as empty, as at a founding. Unless its archive or [its mark](an-empty-cluster-over-a-typing-error.md) shows the cluster to have run, it still tells its status, which the founder of a new cluster needs.

A node that was down or cut off at a revocation, or is back on an old disk, learns of it from [the archive's notices](../identity.md#notices). With or without an archive, `cluster lost` changes nothing until a majority of lane 0's replicas are up and have been asked about the token. It waits for them, as the lanes would have to anyway.

**Tests.** `TestWhatIsRevokedEndsEverywhereAndStaysEnded`, `TestAnEmptyNodeHonoursNoCredentialUntilAPeerHasToldIt`, `TestALoneNodeThatMissedARevocationRefusesTheCredential`, `TestANodeThatIsOutOfTouchLearnsOfARevocationFromTheArchive`, `TestALoneEmptyNodeWithNoArchiveTellsARevokedTokenNothing`, `TestALoneNodeTakesNobodysWordForALoss`.

**Cost.** A silent archive delays a journal node's start, and the creation or revocation of an operator's token, by 2 s.

**Limit.** A node that missed the revocation honours the credential until it reaches the archive, or a journal node that knows. `TestALoneNodeWithNoArchiveRefusesWhatWasRevokedInItsAbsence` is expected to fail.

- The revoked token gets the status, and nothing else.
- A revoked journal node's key can read its journal.
- If a second replica of three is also back on a disk from before the revocation, the two take the token for `cluster lost`.

[No fix can end that](../limits.md#a-missed-revocation).

**What would only narrow it.** Neither of these has been built, since the proof holds with both. Workers keep the topology with its revoked keys, but a journal node takes one only from journal nodes. They could bring it signed notices, of tokens too, as they do word of growth.
And a node without a majority could keep its journal from the keys of nodes that share no lane with it.
