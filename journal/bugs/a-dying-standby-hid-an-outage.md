# A dying standby hid an outage, and a losing one touched the devices

**How it showed.** The holder was stopped, and its standby died in its first `check`. The windows were revoked after 39 s, and not 14. And of two sound standbys both called `check`, though only one could take over.

**Found by.** Independent testers (models). [A fix](a-takeover-stalled.md) had caused the first, and no release had it.

**Cause.** A standby said nothing between its turn and its start. So the grid's host could not tell a slow one from a dead one, and waited for both. It also told every standby that the devices were free.

**Fix.** A process whose first check takes over 0.1 s says four times a second that it is starting. Windows wait past their limit only while one that was called before the limit is heard, and for 35 s at most. One that comes back after a death is called anew, which is then too late.
The grid still judges each claim, so none of this bears on safety.

**Still open.** The loser calls `check`. Calling one standby at a time [was worse](a-hung-standby-shut-out-a-sound-one.md).

| Rejected | Why |
|---|---|
| Claim the devices before the first check | The claim states each device's health and gates, which that check gives. |
| Withhold "vacant" from the others | A process that insists would take the silent holder for one to evict. |

**Tests.** `TestASuccessorThatDiesProlongsNoWait`, `TestWindowsWaitForTheFirstCheckOfASuccessorThatHasBeenCalled`.

**Cost.** A standby that dies near the limit delays the revocation by up to 3 s. The last release's agents and hosts know nothing of this, and behave as they did.
