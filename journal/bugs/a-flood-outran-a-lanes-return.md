# A flood outran a lane's return

**Open.** It is a stall, and 6b0dee3a has it too.

**How it shows.** Jobs of four parts each send 4 kB a part in every epoch, and one of two data lanes loses its majority. After its return the hashes fall ever further behind, and some jobs of other researchers wait.
Here five journal nodes and three workers of 1 GiB shared three cores. All kept up until the outage.

| Jobs | Outage | Cores used before | After the return | At 6b0dee3a |
|---|---|---|---|---|
| 4 | 67 s | 2.0 | Caught up within 34 s | Not run |
| 8 | 33 s | 2.4 | Gained 16 epochs a second | Gained 27 |
| 12 | 33 s | 2.4 | Lost 49 a second; 12 of 32 small jobs waited over 10 s | Lost 35; 12 of 32 too |

These are single runs. The last two ended under 50 s after the return.

**Found by.** An independent tester's case (a model's), on a crowded machine.

**Cause.**

- Logical time goes on through an outage, so parts owe every message of it. They can pay only with the cores that the flood leaves, and each message now costs more, since it waits on the disk.
- No ceiling slows them. Such a part needs under 2 millicores of fuel, since carrying and saving its messages is not priced. The first ceilings that workers asked for were 6 to 65.
- What a late part sends is stamped with the present, so its late recipient cannot take it yet. Those inputs fill the copy's backlog, and the feed stops for the whole shard.

**What helps.** Cancel the flooding jobs. Each ends only once it has caught up with that order. With 12, the hashes were level about 35 s later.

**Not fixed.** It needs a price on crossings, which changes the rules, and a feed that can leave one cell behind.

**Tests.** Marked: `TestCellsThatFloodEachOtherAreSlowedUntilTheyCatchUp` and `TestACellThatIsFarBehindLeavesItsNeighboursTheirFeed`.
