# `replace` waited for good once most of a lane's disks were full

**How it showed.** With no archive, the journal filled three equal disks together. `reprise cluster replace`, which the manual gives as a remedy, added the new node and then said
that the lane "would have 0 working replicas of 3; start those that are down". None was down. Nothing was lost.

**Found by.** A tester, on the running system.

**Cause.** A full replica is unhealthy, and both the planner of moves and the lane's leader change members only if a majority stays healthy. After that, `remove` waited for a verified epoch, of which there is none until a majority has room.

**Fix.** In a lane that is out of room, a full replica counts as working while it still takes entries. A lane that has room is moved as before, so no move costs it that room. `remove` does not wait for an epoch while a lane is out of room;
the lane lets a leaver go only after a second change has committed, which is what a restart needs.

**Tests.** `TestALaneWithFullDisksMovesToNewOnes` and `TestFullReplicasCountOnlyInALaneThatIsOutOfRoom`.

**Cost and limits.** Inputs resume once a majority is replaced. Disks with under 64 MiB take no entries, so a majority of those must be given room first.
