# A late change came back in an earlier job of a study

**How it showed.** A node was paused while it shared a retry of an array. The caller repeated that at another node, and then unshared the first array. The node woke, and shared the first array again, although each request named its revision.
With no fault, the repeat of a dependent's hold undid a later release of its source.

**Found by.** An independent tester (a model). The last release has both.

**Cause.** The revision guarded only the job that was named. If that had the change, the gateway went on to the jobs behind it, as they were by then.

**Fix.** If a revision is named, those jobs change only in one offer with an amendment of the named job from that revision. If that job has the change already, it gets an amendment that changes only its revision.
Once it has left that revision, a request that finds anything lacking is answered as stale. The project's clients then ask again, if they still wait. A request without a revision is refused after a pause, for the earlier jobs too.

To call such a request a success would have been wrong: a rival may have taken an earlier job's revision, and the clients first try revision 0.

**Test.** `TestARepeatedHoldLeavesAReleasedSourceAlone`.

**Cost.** None. The repeat of a *submission* on hold still holds a source that has been released since.
