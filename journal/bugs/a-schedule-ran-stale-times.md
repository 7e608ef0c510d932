# A schedule ran stale times after an outage of workers

**How it showed.** With a grace of 2 s and workers down for 30 s, members reached their device up to 28 s late. With `overlap` all six did, and without it the oldest.

**Found by.** An independent tester (a model).

**Cause.** The grid judged the grace when it decided a start, which it does whether or not a worker can run it.

**Fix.** Under semantics 5, the grid asks each new member's cells for a word, with a `settle`. A member that stays silent past its grace or the next time, and for about 5 s, is cancelled. It has no window by then. The schedule starts nothing until that member has ended, and then makes up the latest time.

A second tester found that a time could be missed for a silent member that was then withdrawn, so that neither ran. Such a time now stays due until that member is heard (`TestATimeWaitsToLearnWhetherTheLastMemberHasBegun`).

Holding starts while the hash chain lags would have been simpler, but one dead lane would then stop every schedule, and a member that began just as the workers failed would still run late.

That left two holes. A withdrawn member's cell still ran the epochs before its cancellation, so it called services, and succeeded if it needed no answer. And a cancelled schedule forgot its silent member, which then ran.

So from semantics 6 a member starts on hold. Its cells answer but run nothing, and its script asks for no runner. After each epoch's inputs the grid either withdraws it or, if all its parts have answered, says go. The deadline outlives the schedule. A start that has a hash no longer counts as heard.

**What else was weighed.**

| Option | Why not |
|---|---|
| Judge only on hearing, with no timer | A stale member would read `running` throughout the outage, and one whose answer a recovery lost would wait for ever. |
| Cancel the held member with its schedule | That needs no state, but a cancellation in the 20 ms after a time would end a job that the manual lets finish. |
| Give no go to a member that has been stopped | Tried. A fault then decided when the schedule's next member started, and `TestAFaultsScopeCoversThePlansThatItChanges` failed at seed 9. |

**Test.** `TestAfterAnOutageOfWorkersOnlyTheLatestTimeRuns`, `TestACancelledScheduleWithdrawsItsStaleMemberToo`, `TestAnAnswerThatAnOutageHeldUpReleasesNoMember` and `TestAHeldPartAnswersButRunsNothingBeforeItsGo`. The simulator demands that a withdrawn member ends as cancelled, and `TestNoStaleMemberRunsAfterAnOutageOfWorkers` fails if cells ignore the hold.

**Cost and limits.** A member begins one round trip to the grid later, and costs a crossing and a decision for each part. A withdrawn one counts as failed, not missed. A schedule with `overlap` misses its times while a withdrawn member's lane is down. A member that has its go may still wait for any time: for a runner, a device, or workers that fail just then.
