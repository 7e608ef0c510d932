# A leap of time let two agents drive one device

**How it showed.** By reading, after [a seed's jump](two-checks-asked-too-much-of-an-agent.md#a-jump-that-no-agent-has-heard-of). `TestALeapOfTimeShortensNoWaitForAHolder` then had two agents on one device in each of five plays.

**Cause.** A holder that is cut off lets go after 11 s by its monotonic clock. The grid waited for that in logical time, which leaps when it follows clocks that are ahead.
We had thought that this needs a restart of most journal nodes, and a standby. It needs neither: a new leader follows clocks that are up to 5 s ahead at once, and a start without `--standby` waits by the same rule.

**Fix.** The leader marks a seal as *leapt* if no monotonic clock has measured the time since the one before. The grid counts none of that gap toward a wait for an agent.
If a successor has windows in the longer wait already, its schedule is doubted meanwhile, so it starts nothing and that time is refunded. Replicas note the steps that they hear of, since a leader may die between its step and its seal.
An agent can be told the new time before that seal reaches it, so after such a step it starts nothing until one comes.

| Option, weighed on paper | Verdict |
|---|---|
| The standby also waits 11 s on its own clock before it claims | It misses a start without `--standby`, and the equipment's `stops_within`, which passes after the claim. |
| Each successor waits on its own clock after its start | Every start on a rebooted machine would lose 11 s of windows that the grid has granted, on idle devices too. |
| The grid distrusts any gap of over a second between seals | It needs no mark, but misses shorter leaps, and takes each stall for one. |
| No seal for 11 s after a start | Every restart stops all jobs for that long. |
| **Mark the seal** | Chosen. Without a leap nothing changes, so a takeover still takes 13 s. |

**The cost.** A true stop looks the same. If an agent died with the cluster and left no trace, the devices that it had in use stay closed for up to 11 s and `stops_within` after the start.

**A wrong first try.** A start that disbelieves its clocks sets the time to them, and then back. The noted leap stayed a year ahead, so every seal would have been marked, and no wait would have ended. `TestOnlyTheSealAfterALeapIsMarked` has that case.

**Two holes in the fix.** A second reader (a model) showed both with tests. A window that passed while the agent awaited the seal was lost without a refund, so that wait is now a lapse (`TestAWindowThatPassesWhileALeapsSealIsAwaitedIsReportedLost`).
And an update that follows a missed one moved the clock though it was not applied, which opened a window up to a second early (`TestALeapThatFollowsAGapOpensNoWindow`).

Every seed now demands that logical time gain on true time only at marked seals.

## What is left

Only 16 s of the wait for a window's end were at first carried over a leap. [Now all of it is](a-device-at-work-counted-as-idle.md).

In 200 random seeds no successor had a window inside a prolonged wait, so only the scripted tests reach that case. The refund for such a window says that news did not reach the agent, which is not the cause.
