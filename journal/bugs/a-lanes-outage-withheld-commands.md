# A lane's outage withheld queued commands

**How it showed.** A data lane lost its majority for 5 s, while the grid and the agent were well. Of 21 windows whose commands had been queued seconds before, 18 passed without them. The last release ran them all.

**Found by.** A tester of the fix for replies that went unreported, on the running system.

**Cause.** A copy [sends commands as their windows come near](stalled-lane-withheld-commands.md), but only through the replica that feeds it. One copy had run an entry that never committed, so its replica dropped them.
The other's replica was down. Any that got through also waited for a twin and a receipt, which took longer than a short window's notice. The simulator's test had only withheld the feeds.

**Fix.** While its lane's marker is overdue, for up to 6 s, a copy also sends its commands to the relays on the control lane's nodes. A relay passes one on once two workers have sent the same,
with the code of [the gate](../gate.md). A marker's age counts from its arrival. At first, commands of compared epochs needed only one worker, and so a bit that flipped later went through.

**Tests.** `TestQueuedCommandsKeepTheirWindowsWhileTheirLaneIsDown`, `TestCommandsOfUncomparedEpochsKeepTheirWindowsWhileTheirLaneIsDown` and `TestNoRelayPassesOnAStrandedCommandThatNoOtherCopyHas`.

**Cost.** During those 6 s, each such command travels once more for each replica of the control lane.

**Limit.** The commands of a shard with one copy wait, and [a fault refunds their windows](long-stall-costs-windows.md), since a lone right copy looks like a lone wrong one: `TestNoCommandOfALoneCopyRunsWhileItsLaneIsDown`.
