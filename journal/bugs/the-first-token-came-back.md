# The revoked first token was an operator's again after a restart

**How it showed.** At a restarted node with no majority, the revoked first token could list nodes and declare one lost, and no other operator could.

**Cause.** Only the grid held tokens, and the configured one counted as valid until the grid said otherwise.

**Fix.** Each journal node keeps the operators' hashes and revocations in its file `operators`. Without a majority it adds up what all journal nodes that are up remember. `token create` and `token revoke` spread an operator's before they answer. A node without the file, as after an upgrade or a restore, derives it from its log.

**Test.** `TestWhatIsRevokedEndsEverywhereAndStaysEnded`.

**Left.** A node that was down at the revocation, or has lost its disk, cannot know of it until it reaches any node that does. `lost` counts only at the nodes that it reaches, and those would tell.
