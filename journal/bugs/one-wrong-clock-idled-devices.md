# One wrong clock kept every device idle after a long stop

**How it showed.** A cluster started after a stop of an hour. One of its three journal nodes then went down, and another's clock was ten minutes ahead. Logical time jumped to the right clock,
but every command failed with `window_ended` for as long as the node was away, and `reprise cluster` did not say why.

**Found by.** A tester of the fix for [windows that ran late](windows-run-late-after-a-stop.md), on the running system.

**Cause.** The doubt ended only once a majority of the clocks was at most 5 s ahead. With a bare majority that takes the wrong clock too.

**Fix.** Once no majority has agreed for 10 s, the earlier clock decides, as it does at a start and for the jump.

**Test.** `TestOneWrongClockLeavesNoStartInDoubt`.

**Cost.** If the earlier clock is the wrong one, [windows run late](one-slow-clock-lets-windows-run-late.md).
