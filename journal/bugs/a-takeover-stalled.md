# A takeover did not happen, or did harm by waiting

**How it showed.**

| When | What happened |
|---|---|
| A second agent was started without `--standby`, and stopped again. | The holder went on draining for nobody, and its other devices stood idle. |
| After `cluster resume`, the devices' first check took over 14 s, though a kit allows 30. | The waiting windows were revoked, and jobs with `abort` ended. |
| A standby could reach only lane 0's followers. | It never took over. |
| An agent could reach only a data lane's followers, and had no recent result there. | No command came for a whole window. |

**Found by.** Independent testers (models), the first by reading.

**Cause.** Nothing withdrew a successor's wish. A standby is silent between its turn and its start. Only the leader answered standbys. It sent the time only directly, and a new agent follows no schedule without that. And an agent tested its links only in lanes to which it had lately sent something.

**Fix.** The leader calls off a successor's drain once no process that asks for it is heard. Windows wait for a standby [while it says that it is starting](a-dying-standby-hid-an-outage.md). A follower whose epochs advance tells a standby that the devices are free, once that has asked in vain for 2 s.
It says nothing else: it may not hear the holder, and a process that insists would evict that one. The grid still judges each claim.
The time now goes through the follower that stands in, and silence counts anew for each incarnation. An agent also tests its links to the lane of each idle window.

**Tests.** `TestADrainForASuccessorEndsWhenThatHasGone`, `TestWindowsWaitForTheFirstCheckOfASuccessorThatHasBeenCalled`, `TestAStandbyThatReachesOnlyAFollowerHearsThatTheDevicesAreFree`, `TestAnAgentIsToldTheTimeThroughAFollower`, `TestASuccessorIsNotBlamedForTheSilenceBeforeItsStart`, `TestAnAgentAsksAfterTheLaneOfAWindowThatHasNoCommands`.
