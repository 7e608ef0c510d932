# Three of the simulator's checks blamed a right system

**How it showed.** One more write to a witness's disk shifted the simulator's timing, and three checks failed. The system had done as documented each time.

**Found by.** The author of a change to the witness's spare room, while running the simulator's tests.

| Failure | Cause | The check now |
|---|---|---|
| 13 replies were lost in silence | Copies and then relays had restarted. The jobs ended while the new copies still waited for word of those replies, and the check ran just as their notice of the loss went out. Of 130 other timings 3 failed so, and each agent was told within 0.13 s more. | A reply that a new copy has inherited must come, or its loss be told, within a second of that copy's wait: 1.5 s, or up to 8 s while it hears that another copy is at it. Every other reply is due when the run ends, as before. |
| A result was rejected as `UNKNOWN_RESERVATION` | A wrong copy had booked the window alone. The true cell had never asked for it, and so refused its results until the audit ended the job. | That reason is right only for a window that a wrong stamp booked and the cell has not. To deliver such a result is now a violation. |
| Logical time jumped an hour, in seed 116 | The cluster had one replica and had yet to grow to three. It restarted with its clock ahead and nothing booked, which it [takes for a stop](clocks-ahead-at-a-start.md). The check asked for a majority of three. | It asks for a majority of the replicas that the control lane has at that moment. Restarts of other nodes do not count towards that smaller majority. |

**Found later.** The test of the lone founder showed a fourth. The grid drops a submission that has waited through a long stop, and numbers its retry. The check of job numbers
gave the number to the first, and so saw numbers skipped. It now follows the specification's rule of 10 minutes, and judges the retry.

**A second reading** found two of the new checks too loose. The first gave every new copy 9 s, also for replies that were not yet verified, and so passed a planted copy that waits 7 s for no reason, which the old check caught.
The third let the restart of a node that had yet to join excuse a lone founder's jump. Both are now as the table says.

**Tests.** `TestANewCopyHasOnlyItsLongestWaitToTellOfALoss`, `TestOnlyAForgedWindowsResultsAreUnknown`, `TestALoneFounderTakesItsClockForAStop`, `TestAJumpAfterABystanderRestartsIsNoticed` and `TestAJumpAfterAMinorityRestartsIsNoticed`.
They show that each check passes the right behaviour and still catches the wrong one.

**Cost.** None to the system, which is unchanged.
