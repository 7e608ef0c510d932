# A fault's scope left out some heirs

**How it showed.** A dependent that was submitted after the grid had forgotten a terminated job got `None`, and was no heir. Nor was a retry of an array, or a booking that needed a refund older than its project's last 16,384.

**Found by.** An independent tester (a model), and for the refunds, a reading of the design journal.

**Cause.** The grid took faults only from jobs that it still held, and dropped a project's oldest refunds.

**Fix.** From semantics 5, a gateway sends the faults of a job's ended sources as `inherits`. Older refunds go into 4,096 pools, which keep their faults' ids.

**Test.** `TestASubmissionInheritsTheFaultsOfSourcesThatAreForgotten`, `test_failed_items_are_retried_alone`, `TestABookingThatNeedsVeryOldRefundsIsTheHeirOfTheirFaults`.

**Cost.** A submission looks its sources up once more. A job lists its last 256 faults, and a late dependent inherits only those. A booking that draws on a pool is an heir of all the pool's faults.
