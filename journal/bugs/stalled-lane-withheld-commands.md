# A stalled lane withheld queued commands

**How it showed.** In the simulator, workers heard nothing of a lane for 2.5 s while the grid and the agent were well. 15 of 40 windows passed without the commands that were queued for them, and with no fault.

**Found by.** The simulator.

**Cause.** A copy sends a window's commands once it is near, and judged that by its latest marker.

**Fix.** Once a marker is overdue, the copy adds the time that has passed, up to 5 s.

**Test.** `TestQueuedCommandsKeepTheirWindowsWhileTheirLaneStalls`.

**Limit.** After a longer stall, or with both copies down, the commands fail with `window_ended`, and [a fault refunds the time](long-stall-costs-windows.md).
