# Two tests that failed once under load

Each had failed once on a loaded machine, and its output was not kept. Either might have been a row that ran twice, or a lost result. **We found neither.**

## A pause of an isolated process

**How it showed.** With eight clusters on three cores, `test_a_command_is_not_blamed_for_a_pause_of_its_isolated_process` failed in four runs of five. Three said `the command needs more than its window of 2 s`, and in one the process's first run never got as far as the device.

**Cause.** The test. It held the command, searched the machine's processes once for each keeper, and only then paused the device's. In eight timed runs that search took 1.4 to 4.4 s. So the command had been held, unpaused, for nearly all of its window, and was rightly blamed.

**Fix.** The process now stops itself as the command begins, after one run to warm it. The window and the pause are as long as before. The test passed 65 times in 65 on those cores, and fails if the provider does not pass pings on.

## A sweep whose agent dies

`test_a_scripts_sweep_runs_no_row_twice_when_its_agent_dies` passed 81 times in 81 on the same cores. We then paused the agent, the script's host or all nodes, for 2, 7 or 17 s, before the kill or after the restart.

Sixteen of those 18 runs gave what the test expects. A pause of the agent or the nodes for 17 s before the kill failed it: the window is lost, the test's device then finishes its stuck row, and the sweep rightly runs to its end. Every row ran once in all 18, and none was missing.
That is one way for it to fail on a starved machine. We cannot tell whether it was the way.

By reading, a row can run again only after its command ends with something other than `outcome_unknown`. A restart gives `revoked` only to commands sent after the epoch in the dead agent's trace, which is written before a command starts.
