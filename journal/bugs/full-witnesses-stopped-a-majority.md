# Full disks at the workers stopped a sound majority

**How it showed.** Every worker's disk was full, as spills can leave them. One journal node of three died, and seconds later another restarted. The two waited for
`reprise cluster lost`, also once the workers had room again. Nothing was lost.

**Found by.** The simulator, seeds 20348 and 22286. A tester of the change that followed then showed it on the running system.

**Cause.** A restart beside a dead node needs an [absence](../lost-machines.md#absences) that witnesses have saved, and they had no room to.

**Fix.** A witness keeps 64 KiB in the file `witness.spare`. If it cannot save, it deletes that, saves, and takes the room again.

**Found later.** It took that room only once it had saved, so a disk that filled before then had no spare. A worker now takes it as its process starts, before it can spill. The simulator's workers do not.

**Tests.** `TestWitnessesWithFullDisksStillSaveAnAbsence`, `TestAWitnessSavesOnADiskThatFilledBeforeItsFirstSave`, and those seeds.

**Cost.** 64 KiB on every worker, and on each journal node.

**Limits.** A disk that has had no room since its node first started can save nothing, and another writer may take the room in the moment that it is free. That witness then says so, and tries again every 5 s.
An absence held in memory alone would not outlive the power cut that it is there for. If that leaves fewer than two witnesses, the lane [waits](waiting-for-a-lost-machine.md) as before.

**What failed.** At first the simulator stopped filling disks in runs that lose a machine, and gave the workers of its bursts 3 MiB in place of 2. Both are undone.

Taking the room at the witness's first tick shifted the timing of every simulated run, and seven tests of other things then failed. That version was dropped, and three of those failures were [wrong checks](three-checks-blamed-a-right-system.md). One had three bad disks of five, and three failed in their set-up.
