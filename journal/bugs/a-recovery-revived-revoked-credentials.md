# A recovery made revoked credentials valid again

**How it showed.** An operator's token was revoked and a worker removed, and the journal's disks were lost before the next segment was archived. After `--accept-loss` the token was an operator's again, and the worker
joined with its old key, although the archive had a notice of each.

**Found by.** A tester, on the running system.

**Cause.** Notices served only a node that had no majority. A recovery's topology outranked the notice of refusals, and the grid's tokens outranked the list of revoked ones.

**Fix.** A recovery's plan takes the removed nodes and revoked keys from a notice that is later than its topology. Each journal node of a cluster that has recovered revokes again, as it starts,
the operators' tokens that it or the archive knows to be revoked.

**Test.** `TestARecoveryKeepsTheRevocationsThatTheArchiveHasNoticeOf`.

**Cost.** One question to the grid for each such token at a start. If the loss also took the token that replaced the last valid one, the operator must set a new `operator_token_hash`.

**Limits.** The token works for a moment after the lanes have leaders. Researchers' tokens have no notice, so their revocations are lost like other inputs, and must be repeated.
So must the removal of a journal node that the recovered lanes still count on.
