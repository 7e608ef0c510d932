# Stamps that no copy remembers (open where no copy can go back)

**How it showed.** A wrong crossing was stamped, and the copies that knew its epoch were gone before the audit. Its jobs were put in a fault's scope, but were neither marked nor ended, so one could give a wrong result or hang.

**Found by.** The author of the audit of wrong sends, while listing its limits. The simulator, seed 48, then showed what the fix costs.

**Cause.** An epoch's balance says only that some stamp in it is wrong. Which one, only a copy that ran the epoch can say, and one that starts from a later checkpoint cannot.

**Fix.** A stamp of an unbalanced epoch that no copy vouches for counts as wrong. An inquest is journaled as closed as soon as it is done, so it is not held again when those copies are gone.

**Tests.** `TestAWrongStampIsFoundThoughNoCopyRemembersItsEpoch` and `TestAnInquestIsNotHeldTwice`. The simulator at first took the cluster's word that a stamp could not be checked. It now demands to have seen two copies start after that epoch, before the blame.

**Found later.** Sound jobs that had sent something in those epochs were then marked and ended too. In seed 48 there were 68 accusations, and 10 wrong stamps. A copy that is asked about an epoch before its checkpoint now
starts again from an earlier one, runs that epoch, and answers. It first asks whether there is one, and tries once. That also finds [wrong replies](a-wrong-reply-went-unreported.md) that no copy remembered.
The tests are `TestNoSoundJobIsEndedThoughNoCopyRemembersItsStamps` and `TestAWrongStampIsFoundThoughNoCopyCanGoBack`.

**Cost.** Both copies of a shard may go back together, and its jobs then wait while up to 7,000 epochs are run again. That needs a checkpoint and the loss of both copies between a send and its audit, which are about a second apart.

**What remains.** Sound jobs are still ended if the earlier checkpoint or its log is gone, or it is further back than that, or if the shard has since sent 131,072 things, or the lane has chained 1,000 epochs.
`TestNoSoundJobIsEndedThoughNoCopyCanGoBack` is expected to fail. Without the state before an epoch, nothing can say which of its stamps were right. These were weighed, and not built:

| Option | Against |
|---|---|
| Mark them, but end none | The job that did send wrongly may hang, and its end may be dropped as a repeat |
| Keep each checkpoint back until its epochs are chained and audited | One lane's outage would hold up all lanes' checkpoints, which a full disk needs |
| Go back however far it takes | The checkpoint before may be an hour old, and every job of the shard would wait for that replay |
| Ask a journal node, which can derive a cell's records from the log or the archive, as it does for `reprise logs` | Nothing but its size. It would stall no shard and reach any epoch that can be replayed, so it is the fix to build. The simulator runs no such service, so it could not have been tested under faults before this release. |
