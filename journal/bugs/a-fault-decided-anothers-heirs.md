# One fault decided who inherited from another

**How it showed.** In about 10 of 3,600 random control lanes, deleting a fault changed a job outside its scope. It became the heir of another fault, or shared a record with other jobs. Its windows were the same.

**Found by.** `TestDeletingAFaultChangesNoOutsiderAmongPlans`, on fresh seeds.

**Cause.** Two rules read what other faults had done. A lapse left out a window that was void when it was given up, so an outage could decide whether the lapse was raised at all. And a recovery's loss struck only usable windows, and lost its name on one that had waited for its device.

**Fix.** From semantics 5, both go by the calendar. A lapse lists any window that was given up with a command out. A loss terminates a job that holds any window, and names each that no other fault has harmed.

**Test.** The same, which keeps three of those lanes.

**Cost.** A job can be listed both by an agent's silence and by the lapse that the agent then reports. It is refunded once.
