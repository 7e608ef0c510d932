# Stamps that no copy remembers (open where their records cannot be read either)

**How it showed.** A wrong crossing was stamped, and the copies that knew its epoch were gone before the audit. Its jobs were put in a fault's scope, but were neither marked nor ended, so one could give a wrong result or hang.

**Found by.** The author of the audit of wrong sends, while listing its limits. The simulator, seed 48, then showed what the fix costs.

**Cause.** An epoch's balance says only that some stamp in it is wrong. Which one, only a copy that ran the epoch can say, and one that starts from a later checkpoint cannot.

**Fix.** A stamp of an unbalanced epoch that no copy vouches for counts as wrong. An inquest is journaled as closed as soon as it is done, so it is not held again when those copies are gone.

**Tests.** `TestAWrongStampIsFoundThoughNoCopyRemembersItsEpoch` and `TestAnInquestIsNotHeldTwice`. The simulator at first took the cluster's word that a stamp could not be checked. It now demands to have seen two copies start after that epoch, before the blame.

**Found later.** Sound jobs that had sent something in those epochs were then marked and ended too. In seed 48 there were 68 accusations, and 10 wrong stamps. A copy that is asked about an epoch before its checkpoint now
starts again from an earlier one, runs that epoch, and answers. It first asks whether there is one, and tries once. That also finds [wrong replies](a-wrong-reply-went-unreported.md) that no copy remembered.
The tests are `TestNoSoundJobIsEndedThoughNoCopyRemembersItsStamps` and `TestAWrongStampIsFoundThoughNoCopyCanGoBackAndNoRecordIsRead`.

**Cost.** Both copies of a shard may go back together, and its jobs then wait while up to 7,000 epochs are run again. That needs a checkpoint and the loss of both copies between a send and its audit, which are about a second apart.

**Where no copy can go back.** Sound jobs were still ended if the earlier checkpoint or its log was gone, or it was further back than that, or if the shard had since sent 131,072 things, or the lane had chained 1,000 epochs.
Once each copy has had its turn, the replica now appeals to a referee on its own node. That reads the sender's records as `reprise logs` does, from a cache or by replay, and checked against the journal's digests.
It denies a send only if it has read all of that cell's records of those epochs. No shard waits for it. Receipts of replies and commands go the same way.

An inquest is now announced for 6,000 epochs, not 1,000. Otherwise a leader that stopped during an appeal left the wrong stamps unaccused.

The tests are `TestNoSoundJobIsEndedThoughNoCopyCanGoBack`, `TestAWrongReplyIsAFaultThoughNoCopyCanGoBack`, `TestAnAppealOutlivesItsLeader`, `TestTheRefereeIsAskedOnlyWhatNoCopyHasVouchedFor` and `TestOnlyWhatWholeRecordsLackIsDenied`.
The simulator holds the real hearing on the committed entries, but in no time, and without caches or checkpoints. So real processes were tried too, with a build whose copies remember nothing:
in the promise check's `power-3` and a run of mixed faults, referees were asked about 74,536 sound sends, and found each. With the plain build, `power-3` brought 98 appeals about 5,282 sends, which used to be given up. No wrong send was tried on real processes.

An appeal costs a journal node a read of those cells' records, at worst a replay from their checkpoint. It can delay the end of a job that did send wrongly, and that shard's later audits, by 20 s.
[Commands that have long been queued](queued-commands-were-replayed-again-and-again.md) bring appeals without any fault.

The referee also made up for copies that failed to go back, so two tests of that passed without it. In the tests of misled jobs it now reads nothing, unless the test is about it.

**What remains.** Sound jobs are still ended if their records cannot be had within those 20 s either, as when the caches are gone and the archive is down, or the replay is too long.
`TestNoSoundJobIsEndedThoughNoCopyCanGoBackAndNoRecordIsRead` is expected to fail. Nothing can then say which stamps were right. These were weighed, and not built:

| Option | Against |
|---|---|
| Mark them, but end none | The job that did send wrongly may hang, and its end may be dropped as a repeat |
| Keep each checkpoint back until its epochs are chained and audited | One lane's outage would hold up all lanes' checkpoints, which a full disk needs |
| Go back however far it takes | The checkpoint before may be an hour old, and every job of the shard would wait for that replay |
| Wait for the records however long it takes | The job that did send wrongly would run on, and might give a wrong result |
