# An agent that outlived its provider let a command run twice

**How it showed.** A provider's process was killed while one device ran a command, and another's results were being passed on.
The command got `window_ended`, not `outcome_unknown`, so its session sent it again, in 5 runs of 5. With a drain just after the death, a standby started commands while the equipment was still at work, in 2 runs of 5.

**Found by.** An independent tester (a model). [A fix](an-outage-overtook-returned-results.md) had caused it, and no release had it.

**Cause.** The kit gives no outcome to a command whose provider has died, and relies on the agent's end to make it unknown. The fix kept the agent alive for up to a minute, to save the results that it already had.
Meanwhile it closed windows as usual. A closed window has no running command, so its device also looked idle, and was handed over.

**Fix.** That saving is taken out, and kept as [a patch](../experiments/saving-after-a-providers-death.patch). An agent ends with its provider, as in a crash.
So its successor no longer waits for its folder, and no other job's window passes unused while it lingers.

| Rejected | Why |
|---|---|
| The agent closes no window and hands over nothing while it saves | To the grid it would still be a live agent without devices, so others' windows would pass unused. Each rule that relies on its end would need checking, and this saving had been mended twice already. |
| Answer the running commands as unknown | The devices would still look idle to a drain. |

**Test.** `TestAnAgentWhoseDevicesAreLostIsAskedForNothing`.

**Cost.** Results that a provider has returned, and that are not yet saved when it dies, are lost: up to a whole list. Their commands get `outcome_unknown`. That is the lesser harm, since the owner is told, and decides whether they run again.
