# A command started outside its window

**How it showed.** An agent that was cut off started commands at a moved window's old time, inside another job's, and 13 s after their job was cancelled. No fault was logged.

**Cause.** An agent ran every window that it knew, however old its news, and the grid gave time away without knowing that it had heard.

**Fix.** [Leases](../leases.md), from semantics 3.

**Tests.** `TestAJobWhoseAgentMissesAMoveIsToldByAFault`, `TestTimeThatAnAgentMayStillUseGoesToNoOtherJob`, `TestNothingStartsAfterTheLeaseAndTheLossIsReported`. Every seed holds each start against the journal.

**Cost.** Devices idle once the control lane has been down for a second. **What failed.** A refund to a job that had ended differed after a checkpoint was loaded; `TestSavingAndAskingChangeNothing` caught it.
