# A wrong reply went unreported

**How it showed.** A copy with bad memory sent a reply or command, and died before it was compared. If the node that relayed it stopped within about half a second, no fault ever came.

**Found by.** The author of the audit of wrong sends, while listing its limits.

**Cause.** The relay's receipts were in its memory alone.

**Fix.** What leaves on one copy's word first has its receipt committed in the lane. Each leader audits from the log, and journals how far it has come. What two workers have claimed needs no receipt.

**Found later.** An output still left after 500 ms if its receipt could not be saved, or at once on a full disk, which kept the hole open. It is now dropped, and comes again from either copy.
Only one whose epoch was already verified leaves that way, since a window's queued commands must run while their lane is down, and replies must not wait for room.

A wrong copy that was never compared could use that way too. Now the copy must also have heard from a leader that it is compared through that epoch: `TestNoReplyOfAnUncomparedCopyLeavesWithoutASavedReceipt`.
A right copy that has just started sends its queued commands [by way of the control lane's nodes](a-lanes-outage-withheld-commands.md).

**Tests.** `TestAWrongReplyIsAFaultThoughItsRelayDiesToo`, `TestAWrongReplyIsAFaultThoughThePowerIsCutAsItLeaves` and `TestNoReplyLeavesUncheckedWhileItsLaneCanSaveNoReceipt`. The last replaces two that needed such a reply to leave.

**Cost.** Two new kinds of entry, and a commit before an output leaves on one copy's word. While every reply had a receipt, they were 1.2% of the journal of `corvane --scale 0.1`.
When a lane goes down, the outputs of its unverified epochs wait for its return.

**Receipts that were given up.** One was dropped if 131,072 of its shard were already waiting. It now stays in the log until there is room: `TestReceiptsThatFindNoRoomAreReadFromTheLogLater`.
One was also dropped if every copy had started after its epoch. A copy now [goes back](stamps-that-no-copy-remembers.md) to run it: `TestAWrongReplyIsAFaultThoughEveryCopyStartsAfterIt`.
If none can, [a journal node reads the records](stamps-that-no-copy-remembers.md).

**What remains.** Both tests are expected to fail.

- If those cannot be read either, a receipt is still given up without a fault: `TestAWrongReplyIsAFaultThoughNoRecordIsRead`. Unlike a stamp, it has no balance to show that anything was wrong, so a fault would mark sound jobs after ordinary power cuts.
- A leader excuses a copy the epochs that were verified before it first heard of it. A copy that is wrong only in those can send on a receipt in memory, while its lane can save none. If that relay stops too, no fault comes:
  `TestAWrongReplyOfAnExcusedEpochIsAFaultThoughItsReceiptIsLost`. Every new copy is excused the replies that it sends again. To refuse them on a full disk would hold up verification at their margin, and with it the checkpoint that makes room.
  The relay could hold the copy's sum of that epoch against the journal's, but has those of only 1,000 epochs, and commands queue for hours.
