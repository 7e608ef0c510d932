# An agent that outlived its provider let a command run twice

**How it showed.** A provider's process was killed while one device ran a command, and another's results were being passed on.
The command got `window_ended`, not `outcome_unknown`, so its session sent it again, in 5 runs of 5. With a drain just after the death, a standby started commands while the equipment was still at work, in 2 runs of 5.

**Found by.** An independent tester (a model). [A fix](an-outage-overtook-returned-results.md) had caused it, and no release had it.

**Cause.** The kit gives no outcome to a command whose provider has died, and relies on the agent's end to make it unknown. The fix kept the agent alive for up to a minute, to save the results that it already had.
Meanwhile it closed windows as usual. A closed window has no running command, so its device also looked idle, and was handed over.

**Fix.** At first that saving was taken out. It is now back under one rule: to the cluster, the agent has crashed, and only results go on, as if a slow link had held them.
So it sends no heartbeat, follows no schedule, closes no window and hands over nothing. It drops any error that the death itself may have caused. That is a separate receiver (`agent/remains.go`), so no later change to the live agent can act after the death.

| Rejected | Why |
|---|---|
| A live agent that closes no window and hands over nothing while it saves | To the grid it would still be there, so others' windows would pass unused. Each rule that relies on its end would need checking. |
| Answer the running commands as unknown | The devices would still look idle to a drain. |
| Save nothing | Up to a whole list is lost, and paid for again. |

**Tests.** `TestAnAgentWhoseDevicesAreLostSavesWhatTheyHaveReturned`, `TestAnAgentWhoseDevicesAreLostClosesNoWindowAndHandsOverNothing`, and the deaths in [the equipment's check](../equipment-check.md).

**Cost.** The agent stays while results are being saved, for 14 s at most, and a restart in the same folder waits for it. What the provider had not yet written to the pipe dies with it.
