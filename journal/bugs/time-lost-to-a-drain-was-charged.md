# Time that was lost to a drain, or inside a sweep, was charged

**How it showed.** While a drain awaited a long command on one device, a job on another paid for 12 s of short windows in which nothing could start, and no fault listed it. So did one whose drain was called off.
A sweep of 3 s was charged 10 s, because it had waited for news between two rows. And a wait for a successor was refunded, but still put its researcher behind a heavier user in the queue.

**Found by.** An independent tester (a model).

**Cause.** Only a handover reported a drain's idle time, and only for windows that were still open. A lapse took a device with a running command for busy. The queue counted a window from its start to its end.

**Fix.** Whenever a drain's wait ends without a handover, the agent reports how long the window's next command has waited. A command notes for how long it was not allowed to start work, and the lapse reports that.

**The queue's count took two tries.** Subtracting a granted window's refunded stretches from its use cleared the case, but broke containment in the simulator's seed 8: without one fault, a job outside its scope changed. Whether a window is still granted, and some of its refunds, depend on faults, and the queue's order must not. From semantics 7, the grid keeps each agent's last 16 gaps between a handover and the next start, and subtracts those. They follow from the agent's inputs alone. Other refunded time still counts as use.

| Rejected | Why |
|---|---|
| Let the other devices work until the long command ends | Each could begin another long one, so a drain might never end. |
| Refund every idle window during a drain | A job with no command waiting has lost nothing, and should not be in a fault's scope. |

**Tests.** `TestAWaitThatIsRefundedCountsAsNoUse`, `TestTimeThatADeviceIdlesForADrainWhichIsCalledOffIsReported`, `TestAWindowThatEndsDuringADrainHasLostWhatItsCommandWaited`, `TestTimeThatARunningCommandWaitsForNewsIsReported`.

**Cost.** Each such window raises a fault of its own.
