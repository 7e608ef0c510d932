# Full disks at the workers stopped a sound majority

**How it showed.** Every worker's disk was full, as spills can leave them. One journal node of three died, and seconds later another restarted. The two waited for
`reprise cluster lost`, also once the workers had room again. Nothing was lost.

**Found by.** The simulator, seeds 20348 and 22286. A tester of the change that followed then showed it on the running system.

**Cause.** A restart beside a dead node needs an [absence](../lost-machines.md#absences) that witnesses have saved, and they had no room to.

**Fix.** A witness keeps 64 KiB in the file `witness.spare`. If it cannot save, it deletes that, saves, and takes the room again.

**Test.** `TestWitnessesWithFullDisksStillSaveAnAbsence`, and those seeds.

**Cost.** 64 KiB and one more write at each witness's start. A disk that is full before its witness first saves has no spare, and another writer may take the room in the moment
that it is free. If that leaves fewer than two witnesses, the lane [waits](waiting-for-a-lost-machine.md) as before.

**What failed.** At first the simulator stopped filling disks in runs that lose a machine, and gave the workers of its bursts 3 MiB in place of 2. Both are undone.
