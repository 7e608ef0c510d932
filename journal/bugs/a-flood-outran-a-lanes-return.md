# A flood outran a lane's return

**Fixed.** It is a stall, and 6b0dee3a has it too.

**How it shows.** Jobs of four parts each send 4 kB a part in every epoch, and one of two data lanes loses its majority. After its return the hashes fall ever further behind, and some jobs of other researchers wait.
Here five journal nodes and three workers of 1 GiB shared three cores. All kept up until the outage.

| Jobs | Outage | Cores used before | After the return | At 6b0dee3a |
|---|---|---|---|---|
| 4 | 67 s | 2.0 | Caught up within 34 s | Not run |
| 8 | 33 s | 2.4 | Gained 16 epochs a second | Gained 27 |
| 12 | 33 s | 2.4 | Lost 49 a second; 12 of 32 small jobs waited over 10 s | Lost 35; 12 of 32 too |

These are single runs. The last two ended under 50 s after the return.

**Found by.** An independent tester's case (a model's), on a crowded machine.

**Cause.** Logical time goes on through an outage, so each part then has 2 MiB of crossings on their way. The gate keeps 32 MiB, and counted each body twice. It dropped the rest, and asked for them
when their turn came. All three copies then sent all 2 MiB again, and it dropped most again. So a lane that was behind carried each body about nine times, and some parts got nothing through for 20 s.
Inputs also piled up behind those parts until their shard's feed stopped.

**Wrong guess.** We first blamed the price of crossings, since no ceiling slowed these parts. Only a log of each cell's epoch and of what held it showed that they waited for stamps on a lane that had room.

**Fix.** The gate keeps equal bodies once. A stream that it has lacked a body of stays within 256 KiB of what has passed, until it is empty. The inputs of a cell that is held a second behind wait on the worker's disk.

Sixteen such jobs on two cores, with three journal nodes, after all workers were paused for 20 s. Each row is one run, and gives the epochs by which the hashes were behind.

| | At once | After 9 s | After 40 s |
|---|---|---|---|
| Inputs on the disk | 296 | 610 | 2,370 |
| With ceilings for such parts too | 262 | 870 | 3,367 |
| With the gate's fix too | 265 | 12 | 13 |

**That was not enough.** Sixteen such jobs kept up on two of three cores, and after an outage of 30 s the hashes still lost 37 epochs a second. [One attempt](../experiments/ceilings-for-floods.patch) gave a part that loses ground
half the pace that it had kept, and priced crossings as a surge under low ceilings. The new price raised the fuel by which the next ceiling was measured, and the lag grew nearly as fast.

**Second fix.** A part that does not catch up gets [a brake](../brakes.md), even while its lane is down. The same jobs were then 17 epochs behind, 10 s after the lane's return. After an outage of 200 s they were as close at the first look, where they had still been 10,400 behind after two minutes. That is one run each. It waits for semantics 7.

**Tests.** `TestAGateThatIsShortOfRoomKeepsItsLaneBusy`, `TestACellThatIsFarBehindLeavesItsNeighboursTheirFeed`, `TestInputsThatWaitedOnTheDiskChangeNothing` and `TestCellsThatFloodEachOtherAreSlowedUntilTheyCatchUp`;
`brake_test.go` in `internal/core/cell`, and `brakes_test.go` in the simulator.

**Cost.** A part that is over a second late, and has a brake, can oversleep by up to a second.
