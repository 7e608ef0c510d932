# A second restore lost what the first had kept of a stall

- **Found by.** An independent tester (a model).
- **Showed.** A cluster that was restored beside a [stalled lane](../stalled-lanes.md) was lost again soon after. A restore from its archive lacked acknowledged inputs, although that archive held a copy of them.
- **Cause.** A new lineage archives its parent's last segments again, and is read as it began until it has. That was judged by the verified epoch, which passes the parent's with the first segment of a stall.
- **Fix.** The origin names the last archived entry that each lane has kept, and the lineage is read as it began until it has those too. That holds after a recovery as well.
- **What would not do.** Waiting for the stall to be verified would give up the new cluster's own inputs meanwhile. Comparing times fails where a lane was cut, since logical time goes on from the cut.
- **Test.** `TestARestoredClusterIsRestoredWholeBeforeItHasArchivedTheStallAgain`.
