# A command runs on without news (open)

**How it shows.** An agent is cut off. It starts nothing after a second, but a running command, or a device that runs freely, goes on to its window's end. A successor may use the same equipment meanwhile.

**Cause.** The lease bounds only starts.

**State.** Open. An agent cannot tell a cut from an election, and to stop at the lease's end would lose every long command to a pause of the control lane. Equipment that two agents can reach must refuse an old fence.

**Test.** `TestADeviceIsLeftAloneAfterALongTimeWithoutNews`, expected to fail.
