# Whether the last command had failed was lost

**How it showed.** Four ways, all with `follows=True`.

| When | What happened |
|---|---|
| After a handover | Every queued command was "passed over", though none had failed. |
| After a revoked window came back | A command ran, though the one before had failed. |
| In a vendor's list | Six commands ran after the one that failed. |
| On a simulated device with timeouts | Commands that should have been passed over timed out, which cost a session its tries. |

**Found by.** Independent testers (models).

**Cause.** Only a driver's memory had the verdict, and each driver asked for it in its own place.

**Fix.** The agent keeps it with the window, and hands it over. The cell keeps it with the reservation, and sends it with the first command of a window that has come back. The runner passes over a command before any driver sees it.
A command that follows shares no job with an earlier one, unless it says `joins`. The cell could have failed the command itself, but a `device_error` would then have had no agent's result behind it.

**Tests.** `TestACommandHearsWhetherTheOneBeforeFailedWhoeverRanThat`, `TestAKitsStandbyTouchesNothingUntilTheDrainedHolderHasFinished`, `cell/testdata/verdicts.txt`, `TestNoDriverSeesACommandThatIsPassedOver`, `TestACommandThatFollowsSharesAJobOnlyIfItJoins`.

**Cost.** The first two fixes and `joins` need semantics 7. So an upgraded agent gives a vendor single circuits from sessions that began before `cluster finalize`, or whose client is the last release's. A holder of the last release hands over no verdict, and its successor still passes over what follows, which is safe.
