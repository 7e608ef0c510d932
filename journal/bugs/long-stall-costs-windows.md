# A long stall of a lane cost windows, with no fault

**How it showed.** Workers heard nothing of a data lane for 9.5 s, while the grid and the agent were well. A window that began 8 s into the stall passed without the command
that was queued for it. No fault was logged, so the time was not refunded.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** A copy sends a window's commands once it is near, and [adds at most 5 s](stalled-lane-withheld-commands.md) to the time of its latest marker. The agent could not tell such a window from one that its job left idle.

**Fix.** Each side knows half. The item that closes a window now says which command the device was waiting for, and since when. If the cell had sent that command, and has had commands
out since a second before the end, it tells the grid (`Starved`). The grid logs a fault that acts on no process, and refunds the time. This holds whatever kept the command away, also with both copies down.

**Rejected.** Judging by how far a lane's hashes lag would refund windows that ran. Sending commands through any stall helps only while a copy lives and reaches a relay.

**Tests.** `TestAWindowThatALongStallOfItsLaneCostsIsAFault`, and the grid's `run_on.txt`.

**Cost and limits.** The grid may have forgotten the window's payment, so the refund goes to the quota's present period. A wait in the middle of a window, after which its commands run, has [a rule of its own](a-stall-inside-a-window-is-charged.md).
A command that was sent in a window's last second counts as delay. A cell forgets a window ten minutes after its commands have had their outcomes, and a close that is saved later reports nothing.
