# A long stall of a lane costs windows, with no fault (open)

**How it shows.** Workers hear nothing of a data lane for 9.5 s, while the grid and the agent are well. A window that begins 8 s into the stall passes without the command
that was queued for it. No fault is logged, so the time is not refunded.

**Cause.** A copy sends a window's commands once it is near, and [adds at most 5 s](stalled-lane-withheld-commands.md) to the time of its latest marker. The agent cannot tell such a window from one that its job leaves idle.

**What would fix it.** The grid could log a fault for windows that pass while their job's lane is that far behind. That needs a new input and a new rule.

**Test.** `TestAWindowThatALongStallOfItsLaneCostsIsAFault` is expected to fail.
