# A rival split a change to a study

**How it showed.** A `Share` of an array's retry, with its revision, met another change in the same epoch. If that was to the retry, the share was refused, yet the first array was shared. If it was to the first array, the share succeeded without it.
Also, the repeat of a `RetryArray` put a released array on hold again.

**Found by.** An independent tester (a model). The fixes for [large studies](a-hold-of-a-large-study-gave-up-halfway.md), [late changes](a-late-change-came-back-in-an-earlier-job.md) and [refused repeats](two-repeats-of-changes-to-arrays-were-refused.md) caused it. No release has it.

**Cause.** A leader takes an offer whole, but each amendment is judged by its own revision. The request then took its own amendment for a rival's, and stopped. `Share` looked only at the named array before it called that a success.

**Fix.** A request that has offered a study's amendments finishes the change. A job that lacks it at the very revision that was offered has never had it, so it gets it again, unless the node has just been paused.
One that lacks it at a later revision may have lost it since, so the answer is stale, and the clients ask again. `Share` calls a repeat a success only if every array has the share. A repeated retry holds earlier jobs only if its array is still on hold.

To save the named job first would have made a refusal sure, but a failure between the two offers would leave the study half changed.

**Tests.** `TestAChangeToAStudyIsWholeThoughARivalTakesARevision` and `TestARepeatedRetryLeavesAReleasedArrayAlone`.

**Limits.** If two rivals change one job meanwhile, or one does while a paused node holds the offer, a stale or refused change may stand in part. To end that, the grid and the catalog would have to judge the amendments together.

**Cost.** None.
