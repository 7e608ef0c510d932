# A command ran on without news

**How it showed.** An agent was cut off. It started nothing after a second, but a running command, or a device that runs freely, went on to its window's end. A successor could use the same equipment meanwhile.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The lease bounded only starts. An agent cannot tell a cut from an election, and to stop at the lease's end would lose every long command to a pause of the control lane.

**Fix.** There is a second bound, 4 s past the lease.

- The agent then releases each open window at its driver. A running command gets `device_timeout`, which sessions retry. When news comes, the same window is acquired again, its queued commands run, and the lapse is refunded.
- A new incarnation closes each device for as long as the one before could use it: to the end of the windows that it was told of, held or given up, and at most to that bound. Windows in that time are revoked, and come back after it.
- Time that is given up with commands open, or after results without a command, stays closed to that bound too, unless the agent confirms.

**Tests.** `TestADeviceIsLeftAloneAfterALongTimeWithoutNews`, `TestAWindowGoesOnWhenNewsComesAfterItsDeviceWasLeftAlone`, `TestASuccessorWaitsUntilItsPredecessorHasLeftTheDevice`, and the grid's `run_on.txt`.
The simulator checks on every seed that no two incarnations hold one device.

**Cost.** A running command is lost if the control lane is down for 5 s. After an agent's restart, a device with a long window open stands idle for up to 5 s, and that time is refunded.

**What remains.** An agent whose process is frozen cannot stop its equipment, and `TestADeviceIsLeftAloneThoughItsAgentIsFrozen` is expected to fail. [No fix can end that](../limits.md#a-frozen-agent).

**Limits.** If a window is released before its cell has had any result of a device that runs freely,
its time is handed on at once. An agent that is cut off just then never opens the next job's window, which is refunded.
