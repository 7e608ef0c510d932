# A rerun of several parts ended otherwise than its job

**How it showed.** An unchanged rerun of a failed job lacked the last values that its other parts had emitted, also from `at_exit`. It failed where part 0 had returned before it heard of another's failure,
and of two failures it could show the other. A repaired program was terminated by the notice of the job's own failure.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A rerun ended with the first part that ended the job, and passed on every recorded order to terminate.

**Fix.** If a part ends in the epoch and the state in which the job's did, the others go on until the tape tells them. Otherwise they are told at once. Part 0's result stands, and the job's own state and error choose among other ends.
An order that only passes on the job's own end is given only once the rerun has ended too.

**Tests.** `TestARerunOfAFailedJobEmitsAllThatItsOtherPartsDid`, and those in `ending_test.go`. `TestAnEventfulJobRerunsAsItRan` now wants every value of every part.

**Cost.** An order to terminate is taken for the job's own if one of its parts failed for the same reason. A repaired program is thus also spared the like failure of another job in its group.
