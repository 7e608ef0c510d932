# Stamps that no copy remembers (open for sound jobs)

**How it showed.** A wrong crossing was stamped, and the copies that knew its epoch were gone before the audit. Its jobs were put in a fault's scope, but were neither marked nor ended, so one could give a wrong result or hang.

**Found by.** The author of the audit of wrong sends, while listing its limits. The simulator, seed 48, then showed what the fix costs.

**Cause.** An epoch's balance says only that some stamp in it is wrong. Which one, only a copy that ran the epoch can say, and one that starts from a later checkpoint cannot.

**Fix.** A stamp of an unbalanced epoch that no copy vouches for counts as wrong. An inquest is journaled as closed as soon as it is done, so it is not held again when those copies are gone.

**Tests.** `TestAWrongStampIsFoundThoughNoCopyRemembersItsEpoch` and `TestAnInquestIsNotHeldTwice`. The simulator at first took the cluster's word that a stamp could not be checked. It now demands to have seen two copies start after that epoch.

**What remains.** Sound jobs that sent something in those epochs are then marked and ended too, in the fault's scope. In seed 48 there were 68 accusations, and 10 wrong stamps. It takes a wrong copy whose twin was late, and then
a checkpoint and the loss of both copies, all before the inquest closes, which takes about a second. `TestNoSoundJobIsEndedThoughNoCopyRemembersItsStamps` is expected to fail. These were weighed, and not built:

| Option | Against |
|---|---|
| Mark them, but end none | The job that did send wrongly may hang, and its end may be dropped as a repeat |
| Keep each checkpoint back until its epochs are chained and audited | One lane's outage would hold up all lanes' checkpoints, which a full disk needs |
| Have a copy go back to an earlier checkpoint | Nearly every shard would lose a copy just after a power cut, and that checkpoint may be gone |
