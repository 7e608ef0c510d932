# A lane's outage withheld queued commands

**How it showed.** A data lane lost its majority for 5 s, while the grid and the agent were well. Of 21 windows whose commands had been queued seconds before, 18 passed without them. The last release ran them all.

**Found by.** A tester of the fix for replies that went unreported, on the running system.

**Cause.** A copy [sends commands as their windows come near](stalled-lane-withheld-commands.md), but only through the replica that feeds it. One copy had run an entry that never committed, so its replica dropped them.
The other's replica was down. Any that got through also waited for a twin and a receipt, which took longer than a short window's notice. The simulator's test had only withheld the feeds.

**Fix.** The leader's answer to a report says through which epoch that copy has agreed with another. While its lane's marker is overdue, for up to 6 s, the copy also sends the commands of those epochs
to the relays on the control lane's nodes. They rest on committed entries and on two copies, so they need no claim and no receipt. A marker's age now counts from its arrival.

**Found later.** Commands of epochs that were not compared still waited for the lane: those of its last second, and all of two copies that had just started. The copies now send those that way too, if their epochs are committed.
A relay passes one on once two workers have sent the same, which is what the leader would have checked.

**Tests.** `TestQueuedCommandsKeepTheirWindowsWhileTheirLaneIsDown`, `TestCommandsOfUncomparedEpochsKeepTheirWindowsWhileTheirLaneIsDown` and `TestNoRelayPassesOnAStrandedCommandThatTheTwinLacks`.

**Cost.** Three new fields on the mesh. During those 6 s, each such command travels once more for each replica of the control lane.

**Limit.** If the lane goes down while a shard has one copy, the commands that it queued alone wait for the lane, and [a fault refunds their windows](long-stall-costs-windows.md).
`TestCommandsOfALoneCopyKeepTheirWindowsWhileTheirLaneIsDown` is marked as a known bug. Their receipts could be saved in the control lane. That was not built: with no leader to see a dispute,
a relay cannot tell a lone copy from a wrong one whose twin has sent nothing, so a wrong command would run although its twin was at work.
