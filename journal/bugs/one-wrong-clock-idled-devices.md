# One wrong clock kept every device idle after a long stop

**How it showed.** A cluster started after a stop of an hour. One of its three journal nodes then went down, and another's clock was ten minutes ahead. Logical time jumped to the right clock,
but every command failed with `window_ended` for as long as the node was away, and `reprise cluster` did not say why.

**Found by.** A tester of the fix for [windows that ran late](windows-run-late-after-a-stop.md), on the running system.

**Cause.** The doubt ended only once a majority of the clocks was at most 5 s ahead. With a bare majority that takes the wrong clock too.

**What failed.** We let the earlier clock decide once no majority had agreed for 10 s. If that was the wrong one, [windows ran late](one-slow-clock-lets-windows-run-late.md).
A command at the wrong time is worse than an idle device, so that was undone.

**Fix.** Two clocks cannot say which is wrong, so the cluster's other machines stand in for the replica that is down. If most of them are within a second of one replica's clock, that clock counts twice.
This holds only at a start and while time is doubted, so no worker or agent helps to steer a cluster whose devices run.

A worker on the wrong clock's machine is wrong with it, and would bring the failed fix's bug back. So each sample names its clock, by a digest of the kernel's boot id or else of the host's name, and each clock counts once.

Failing such machines, a clock that is behind the last seal is the wrong one. If that decides nothing either, `reprise cluster` says why no device runs.

**Tests.** `TestOneWrongClockLeavesNoStartInDoubt`, which now has a worker on a further machine, and `TestOnlyMostOfTheOtherMachinesBreakATie`. On real processes, a command ran within a minute
of the start, with the wrong clock ten minutes ahead and with it a day behind.

**Cost.** A clock sample has a new field, and agents send one to every control replica. At a start, a wrong journal node's clock now sets the time if most of the other machines are wrong alike.

**What cannot be fixed.** If every node that is up runs on those two machines, there are only two clocks. Unless one is behind the last seal, [nothing tells which is wrong](../limits.md#two-clocks). Devices stay idle there, until the clock is set right or a third machine is up.
`TestOneClockThatIsAheadIdlesNoDeviceOnTwoMachines` is expected to fail, after a long stop, a brief one, and one after which every clock was ahead.
