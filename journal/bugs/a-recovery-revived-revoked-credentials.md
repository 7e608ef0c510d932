# A recovery made revoked credentials valid again

**How it showed.** An operator's token was revoked and a worker removed, and the journal's disks were lost before the next segment was archived. After `--accept-loss` the token was an operator's again, and the worker
joined with its old key, although the archive had a notice of each.

**Found by.** A tester, on the running system.

**Cause.** Notices served only a node that had no majority. A recovery's topology outranked the notice of refusals, and the grid's tokens outranked the list of revoked ones.

**Fix.** A recovery's plan takes the removed nodes and revoked keys from a notice that is later than its topology. Each journal node of a cluster that has recovered revokes again, as it starts,
the operators' tokens that it or the archive knows to be revoked.

**Test.** `TestARecoveryKeepsTheRevocationsThatTheArchiveHasNoticeOf`.

**Cost.** One question to the grid for each such token at a start. If the loss also took the token that replaced the last valid one, the operator must set a new `operator_token_hash`.

**Researchers' tokens.** They had no notice at first. Now the node that revokes one posts it, and waits up to 2 s for the archive. If the archive is down until that node stops, there is none.
Each costs one small object, which a journal node reads as it starts. The same test shows it.

**An archive that answers late.** A tester of this fix found that a node went only by what it had read in its first 2 s, so the token stayed valid until another start. It now repeats the revocations once it has read the notices.
`TestRevocationsAreRepeatedFromAnArchiveThatAnswersLate` shows it.

**Still open: a recovery without the archive.** Its plan cannot read the notice of removed nodes and revoked keys, and outranks it afterwards. So their keys open the mesh again, even once the archive is back,
until the operator repeats each step. `TestARecoveryWithoutTheArchiveKeepsRemovalsAndRevokedKeys` shows both, and is marked as failing.

No fix is possible while the archive and all that heard of the step are gone: what is left is the same, byte for byte, as if the step had never been taken. Two things are left to try, and neither was attempted.

- Once the archive is back, save its refusals again, as is done for tokens. The old notice is still there. A plain union is wrong, since a revocation can be taken back, and would return at every start.
  So the topology must record which notices a recovery has seen, which changes its format. The keys would still be valid until the archive returns.
- Ask workers and agents, which save the topology too. A recovery hears only journal nodes now, and a provider's machine must not be able to name nodes as removed.

**A removed journal node that is named in `--lost`.** If the recovered topology lists a removed node, it is a member again. Started later with its old key, such a node joined and led a lane.
Now the plan revokes all its keys, if it does not answer and each lane has a majority without it. That takes no vote that the recovery counts on. The node stays listed and is reported as down, until
`reprise cluster replace` or `remove` ends that. `TestARecoveryRefusesTheKeyOfARemovedJournalNodeThatItDoesWithout` shows it. It was also run on real processes, for a plan that cuts the logs and one that
goes back to the archive, through a restart, the replacement and a failover. The cost: starting that node no longer gives its lanes their replica back.

**What failed.** The first attempt dropped such a node from the topology, its lanes and their voters. On real processes both kinds of plan went through, and the node was told that it had been removed.
But the loss had taken its successor's addition too, so each lane was left with two replicas. `reprise cluster` saw no problem in that, `add-journal` kept them at two, and the next node to fail stopped the cluster.
That is worse than the bug. It would need the notice to hold the successor and the lanes' replicas, or the topology to hold how many replicas a lane should have.

**Still open: the removal itself.** The node is listed again either way, and must be removed again. If it is started with `--accept-loss` and a folder that does not know of its removal, its key stays valid too.
It may hold the best log, or the vote that makes a majority, and then no plan can both refuse it and go on. Where it holds neither, it may still be the planner, from which the others must fetch the plan.
Left to try: revoke its key once the plan is fulfilled and its lanes have a majority without it. `TestARecoveryKeepsTheRemovalOfAJournalNode` is marked as failing.
