# A device that was still at work counted as idle

**How it showed.** Two jobs' commands met on one device, in these ways.

| Before the successor started | Cause |
|---|---|
| A Python provider got SIGTERM just after a cancellation. | The pipe stopped waiting for the call, so the device was handed over as idle. |
| An agent confirmed a cancellation, and died while its equipment ran on. | The grid took "I have heard" for "it has stopped". |
| A standby stated a longer `stops_within` than its holder. | Only the holder's counted. |
| Logical time leapt, by reading. | Only 16 s of the wait for a window's end were carried over. |

**Found by.** Independent testers (models).

**Fix.** One rule, in `grid/equipment.go`: a device is idle only once its holder says that its call has returned. Each confirmation names the devices that are still at work on a window that is over, and another follows when that changes.
Without that word, a successor waits for the longer of the two stated times, also past the window's end, and if either stated none, for that end too. A leap carries over all that is left, until the holder has spoken since. The pipe gives up a call only once the agent has left.

**Tests.** `grid/testdata/equipment.txt`, `TestAnAgentSaysWhenACommandOutstaysItsWindowAndWhenThatEnds`, `TestACommandThatOutstaysIsNamedUntilItReturns`, `TestAnAbandonedRunKeepsItsDeviceUntilAStoppedAgentHasLeft`.

**Cost.** All but the pipe's fix need semantics 7, and an upgraded holder. A crash near a window's end closes the device for up to `stops_within` longer. A stop of the cluster looks like a leap: if a provider without `stops_within` dies with it, its device stays closed after the start for what was left of the open window.
