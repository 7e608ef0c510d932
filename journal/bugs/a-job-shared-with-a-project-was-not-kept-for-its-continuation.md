# A job that was shared with a project was not kept for its continuation

**How it showed.** A member of the project continued the job at their own cost. Once the horizon had passed it, the continuation could never resume.

**Found by.** An independent tester (a model).

**Cause.** Only the paying project counted among the owner's.

**Fix.** The collector asks the grid for all of them. A dry run also lists such a job as expiring only, where it had it in both lists.

**Test.** `TestOnlyAScriptWhoseOwnerMayReadAJobKeepsIt`, `TestAnExpiredScriptIsKeptWhileALiveOneContinuesIt`.
