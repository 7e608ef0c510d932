# A full room passes a fault on

**How it shows.** With a room of 48 KiB, containment test 2 finds breaches. A fault ends one job before it has booked its windows, and a job of another
owner, on another device, then gets windows that would have met `limit`. Test 1 holds.

**Found by.** The author of the grid's room, while running the containment tests at its limit.

**Cause.** The grid makes heirs of those who need room that a fault has freed. It cannot know what the jobs in the scope would have asked for later.
Devices and quotas pass such changes on too, but they are on the documented exposure paths, and the room was not.

**Who meets it.** Only a job that is at its owner's limit in one of the two runs. The workloads stay far from that (see `../grid-room.md`).

**Why no rule closes it.** Let a fault end job A, and let job B, which shares nothing with A, book later. Without the fault A might have booked nothing more, or all that it may.
The grid's inputs in the run with the fault are the same in both cases, so it must treat B alike in both. Unless it lists B, B must get the same answer whatever A holds.
That holds for each of any number of such jobs. So either all of them can have their most at once, or some are refused in a room that is all but empty, or the sum has no bound. That leaves these:

| Rule | Why not |
|---|---|
| List B | That is every job that books after any fault that ended a job, however empty the room. A scope would say nothing. |
| List B only if it would not fit, had the jobs that faults ended asked for their most | A part may hold 50 MiB of windows, and might have lived for ever. Twenty ended parts use up an owner's half of 2 GiB for good, and then this is the rule above. |
| Set aside, for each job, the most that it may ask for | A bound on the sum then allows each job the room divided by the most jobs. That is under a hundred windows for 8,000 jobs in 512 MiB, and two windows a day for a season are more. |
| A fixed share for each owner | It bounds no sum, and A and B may have one owner. |
| No bound | One owner can then take the journal nodes down, which is worse. |
| Let a node journal "this owner is full", and refuse by that input | Both tests would pass, since they keep inputs as recorded. But the fault would change B just as now, with no heir listed, and the bound would lag by some epochs. |
| Keep the windows that do not fit on disk | A disk fills too, so it only makes the room larger, as `node_memory_mib` does. |
| Make B's request wait | It waits for as long as A's windows last, and B's releases wait behind it. |

These were weighed on paper. What would work is a change for users: a job that wants many windows states how many when it is submitted. Even then its admission depends on which jobs have ended.

**The limit, as stated now.** Room is shared, like devices and quotas, so it is an exposure path. The grid reports each job that it refuses for want of room, beside its records.
Once a fault has reached any job, test 2 excuses those jobs, of either run, from the epoch of their refusal, and `whatif` calls them `crowded`. A job that finds room in both runs, or is refused alike in both, must still not change.
That holds for journals of semantics 3 too. From semantics 4 a fault also shows `freed_room`.

The excuse does not depend on that mark. A job that only waits for a dead device holds its room for longer, and so can change who meets the limit though nothing was freed.

**Tests.** `TestAFullRoomExposesOnlyTheJobThatMetItsLimit` and `TestARoomThatWouldHaveFilledExposesOnlyTheJobThatMetItsLimit`. In the second, the room is under 1% full in the run that happened.
