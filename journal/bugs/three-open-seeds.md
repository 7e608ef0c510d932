# Three kinds of failure in 4,000 fresh seeds

**Found by.** Seeds 2701100212000 to 2701100215999, after the admission rule, the rule for leads and the standby had come. Four failed. All three kinds are open, and marked in `lab/sim/open_seeds_test.go`.

| Seed | Showed | Known |
|---|---|---|
| 2701100213770 | A member lists a handover's fault, and its array, which took its result, does not. | The member ended in epoch 45, and the array in 53. The member joined the fault only in epoch 220, when the time that it had lost was made good. A fault is passed only to plans that are still open. The check excuses a lapse that is told of after a job's end by the fault's own epoch, which here is the earlier one of the handover. So the array's list is short in the same way as after any late lapse. Whether the lost time changed the member's result was not looked at. |
| 2701100215455 | After a power cut, a node advises `cluster lost` for a live node as well as the dead one. | Not traced. It is not known whether the advice would soon have narrowed. |
| 2701100213364, 2701100215574 | The simulator panics in `loseAFounder`. | Both finalize an upgrade. By reading, the hook takes that request for the one that adds a lane, so the fault is the simulator's. |

A fix for the first would list the jobs whose windows pass during a handover as those pass, since the grid knows of the gap then.
