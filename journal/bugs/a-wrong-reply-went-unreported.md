# A wrong reply went unreported

**How it showed.** A copy with bad memory sent a reply or command, and died before it was compared. If the node that relayed it stopped within about half a second, no fault ever came.

**Found by.** The author of the audit of wrong sends, while listing its limits.

**Cause.** The relay's receipts were in its memory alone.

**First fix.** Under semantics 3, what left on one copy's word first had a receipt committed in the lane, which each leader audited. That needed exceptions for full disks and for lanes that were down, and each exception was a hole.
A receipt was also given up if no copy remembered its epoch and no record could be read.

**Fix.** Nothing leaves on one copy's word, so there is nothing to report. See [the gate](../gate.md). It writes nothing to the log, so it works on a full disk, and for commands, without the lane.

**Tests.** `TestNothingThatOneCopyDoesWrongTakesEffect` and `TestNoRelayPassesOnAStrandedCommandThatNoOtherCopyHas`.

**Limit.** Receipts that a release of semantics 3 had not audited when it was stopped, usually those of its last second, are never audited. Nothing waits for them.
