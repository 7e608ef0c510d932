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

**A recovery without the archive.** Its plan could not read the notice of removed nodes and revoked keys, and outranked it afterwards, so their keys opened the mesh again even once the archive was back.
Now such a plan records the versions that it leaps over, as a gap in the topology. A journal node that reads a notice from a gap refuses those keys at once, and saves a topology that has them and lacks the gap.
So each is repeated only once, and a revocation can still be taken back. Of two revocations of one node, the later end holds. `TestARecoveryWithoutTheArchiveKeepsRemovalsAndRevokedKeys` and `TestOnlyTheLastNoticeOfAGapIsRepeatedAndOnlyOnce` show it.

The keys are still valid until a journal node runs with the archive. No fix is possible for that: what is left is the same, byte for byte, as if the step had never been taken.
Workers and agents may have saved the lost topology, but a provider's machine must not be able to name nodes as removed.

**A removed journal node that is named in `--lost`.** If the recovered topology lists a removed node, it is a member again. Started later with its old key, such a node joined and led a lane.
Now the plan revokes all its keys, if it does not answer and each lane has a majority without it. That takes no vote that the recovery counts on. The node stays listed and is reported as down, until
it is removed again. `TestARecoveryRefusesTheKeyOfARemovedJournalNodeThatItDoesWithout` shows it. It was also run on real processes, for a plan that cuts the logs and one that
goes back to the archive, through a restart, the replacement and a failover. The cost: starting that node no longer gives its lanes their replica back.

**What failed.** The first attempt dropped such a node from the topology, its lanes and their voters. On real processes both kinds of plan went through, and the node was told that it had been removed.
But the loss had taken its successor's addition too, so each lane was left with two replicas. `reprise cluster` saw no problem in that, `add-journal` kept them at two, and the next node to fail stopped the cluster.
That is worse than the bug. It would need the notice to hold the successor and the lanes' replicas, or the topology to hold how many replicas a lane should have.

**The removal itself.** A removed node that took part was a member again, with a valid key. It may hold the best log, or the vote that makes a majority, so no plan can both refuse it and go on.
Now the topology lists it as unwanted, and once the lanes have leaders the journal nodes take the ordinary steps of `reprise cluster remove`. Those move its replicas first, so no lane is left short, as it was in the first attempt.
If no node can take them, its keys are revoked as soon as `may-stop` would let it stop and the wanted replicas are a majority, and it stops. `reprise cluster` says to replace it, and `resume` refuses it.
`TestARecoveryKeepsTheRemovalOfAJournalNode` and `TestAnUnwantedNodeIsDismissedWithoutStoppingALane` show it. The first used to ask the plan itself for the removal, which is the attempt that failed. It now asks a running cluster, whose only log is that node's.

Both were run on real processes: with the node taking part or named in `--lost`, with and without the archive, and with a return to it, each through restarts, the replacement, a failover and a replay.

The cost: the topology has two new fields. Until the replacement, the node's lanes run on the replicas that are left, and each journal node surveys the cluster once a second. A node that the lanes cannot spare keeps its key until then.

**What a tester of the revocation found.** `reprise cluster replace` refused such a node from the folder that had removed it, which keeps a mark. It now asks the cluster too. `TestReplaceGoesByTheClusterForAJournalNodeThatItsFolderTakesForRemoved` shows it.

**A restore afterwards.** By reading, a restore under the same authority took over the revocation of all that node's keys, but not its removal. It would succeed with a journal node of that name, which the others then refused.
It now counts an unwanted node as removed, and says so before it writes anything. `TestARestoreUnderTheSameAuthorityNamesANodeWhoseKeysARecoveryRevoked` shows it.
