# A command started outside its window

**How it showed.** An agent that was cut off started commands at a moved window's old time, inside another job's, and 13 s after their job was cancelled. No fault was logged.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** An agent ran every window that it knew, however old its news, and the grid gave time away without knowing that it had heard.

**Fix.** [Leases](../leases.md), from semantics 3.

**Tests.** `TestAJobWhoseAgentMissesAMoveIsToldByAFault`, `TestTimeThatAnAgentMayStillUseGoesToNoOtherJob`, `TestNothingStartsAfterTheLeaseAndTheLossIsReported`. Every seed holds each start against the journal.

**Cost.** Devices idle once the control lane has been down for a second. **What failed.** A refund to a job that had ended differed after a checkpoint was loaded; `TestSavingAndAskingChangeNothing` caught it.

**Found later.**

- A job that was finished with commands open did not say so, and an agent on old news ran them in the next job's window: `TestTimeOfAJobThatIsFinishedWithCommandsOpenGoesToNoOtherJob`.
- A window could pass for want of news while the lease lasted, with no fault or refund: `TestTimeThatAMovableWindowWaitsForNewsIsReported`, `TestAShortWindowThatIsOverWhenItsNewsComesIsReported`.
- A window that stayed open across a power cut was refunded only from the agent's restart: the end of `leases.txt`.
- A fault decided whether a retired device was forgotten, and so what a later lapse said to other jobs. The containment test found that once its lanes had lapses.
