# A schedule ran stale times after an outage of workers

**How it showed.** With a grace of 2 s and workers down for 30 s, members reached their device up to 28 s late. With `overlap` all six did, and without it the oldest.

**Found by.** An independent tester (a model).

**Cause.** The grid judged the grace when it decided a start, which it does whether or not a worker can run it.

**Fix.** Under semantics 5, the grid asks each new member's cells for a word, with a `settle`. A member that stays silent past its grace or the next time, and for about 5 s, is cancelled. It has no window by then. The schedule starts nothing until that member has ended, and then makes up the latest time.

A second tester found that a time could be missed for a silent member that was then withdrawn, so that neither ran. Such a time now stays due until that member is heard (`TestATimeWaitsToLearnWhetherTheLastMemberHasBegun`).

Holding starts while the hash chain lags would have been simpler, but one dead lane would then stop every schedule, and a member that began just as the workers failed would still run late.

**Test.** `TestAfterAnOutageOfWorkersOnlyTheLatestTimeRuns` and `TestAMemberThatAnswersOutlivesAnotherLanesOutage`.

**Cost and limits.** A member costs one more crossing for each part. A withdrawn one counts as failed, not missed. Its cell still runs the epochs before the cancellation, so it can call services, and succeeds if it needs no answer. A schedule with `overlap` now misses its times while a withdrawn member's lane is down. A member that has answered may wait for a runner or a device for any time, and one whose schedule has been cancelled is not withdrawn.
