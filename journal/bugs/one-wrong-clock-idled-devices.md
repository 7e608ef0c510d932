# One wrong clock kept every device idle after a long stop (open)

**How it showed.** A cluster started after a stop of an hour. One of its three journal nodes then went down, and another's clock was ten minutes ahead. Logical time jumped to the right clock,
but every command failed with `window_ended` for as long as the node was away, and `reprise cluster` did not say why.

**Found by.** A tester of the fix for [windows that ran late](windows-run-late-after-a-stop.md), on the running system.

**Cause.** The doubt ended only once a majority of the clocks was at most 5 s ahead. With a bare majority that takes the wrong clock too.

**What failed.** We let the earlier clock decide once no majority had agreed for 10 s. If that was the wrong one, [windows ran late](one-slow-clock-lets-windows-run-late.md).
A command at the wrong time is worse than an idle device, so that was undone.

**Open.** Two clocks cannot say which is wrong. Devices stay idle until the wrong clock is set right, or the third node is back. Left to try: the agents' and workers' clocks could break the tie.

**Test.** `TestOneWrongClockLeavesNoStartInDoubt` is expected to fail.
