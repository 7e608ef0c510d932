# A full room passes a fault on (open)

**How it shows.** With a room of 48 KiB, containment test 2 finds breaches. A fault ends one job before it has booked its windows, and a job of another
owner, on another device, then gets windows that would have met `limit`. Test 1 holds.

**Cause.** The grid makes heirs of those who need room that a fault has freed. It cannot know what the jobs in the scope would have asked for later.
Devices and quotas pass such changes on too, but they are on the documented exposure paths, and the room is not.

**Who meets it.** Only a job that is at its owner's limit in one of the two runs. The workloads stay far from that (see `../grid-room.md`).

**What would fix it.** A fixed share for each owner confines it to one owner's jobs, but bounds no sum. Otherwise the room must become an exposure path.

**Test.** `TestAFullRoomCarriesNoFaultToOtherDevices` is expected to fail.
