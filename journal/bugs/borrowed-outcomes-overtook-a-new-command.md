# Borrowed outcomes overtook a new command

**How it showed.** A process queued six circuits, and took their outcomes in order. In a continuation the first had changed, so its counts came last, and the job succeeded with each in another's place.

**Found by.** An independent tester (a model).

**Cause.** The loan passed over the one entry that did not match, and answered the later commands at once.

**Fix.** From semantics 5, a command borrows nothing while an earlier one of its process waits for that device, in the same window or one booked before.

**Test.** `TestNoBorrowedOutcomeOvertakesACommandThatRuns`.

**Cost and limit.** The commands that are queued behind a new one run again, and are paid for.
