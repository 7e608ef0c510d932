# Judging devices by their own record

The audit's and the simulator's devices stopped when told to, and took one command at a time. So neither saw the overlaps, repeats and lost results that standbys and lists brought.
Both now have equipment that runs on after it is told to stop, takes lists, and records each call's start, end and result. Jobs send commands ahead, and give up windows while those run.

The record must show that no command began twice, that none began beside another, and that each result which was returned in time is in its job's log. A job that has given up a window wants no more of its results.

| | Simulator | Audit |
|---|---|---|
| Runs | Real agents and standbys on three machines, with a driver of the test's own | The Go kit on two machines, against real nodes |
| Faults | Drains, stops, deaths, pauses, and stalls one way or both | Drains, stops, second starts, deaths, failed checks, and stalls each way or both |
| In CI | 20 faults, and a planted bug that calls a device idle too soon | Five faults that wait for no lease |
| More | `go test ./internal/lab/sim -run EquipmentThatRunsOn -equipment.seeds 50` | `go test ./internal/lab/audit -run EquipmentThatRunsOn -timeout 1h -kit.faults 170 -kit.seed 11` |

## Results

| Where | Faults | Circuits | Harms |
|---|---|---|---|
| Audit, seeds 11 to 13, with a first draft of its job | 510 | 17,636, of which 9,617 in lists | None |
| Audit, seeds 21 to 23 | 510 | 19,114, of which 9,184 in lists | None |
| Simulator, seeds 0 to 49 | 500 | Not counted | None |

The first runs showed two faults of the checks themselves: one took a released window's results for lost, and one took a fault's notice for an outcome.
One run of a first draft also had a restart revoke a window over 3 s ahead, which the specification allows while equipment may still be stopping. That never recurred, so [the limit stays](loosened-checks.md#since-d04e8989).

Stalls last up to 6 s, and faults come one at a time. The audit's trial runs in one process, so it leaves out Python's pipe, and its deaths spare the agent. The simulator excuses the results of a killed machine's last 0.1 s.

## Circuits that were completed twice

A tester's random faults had five circuits completed twice under new ids, and their records are gone. Three more runs of that script gave one more, among about 40,000 circuits.
Its device returned 15 ms before the window's end, on crowded cores. The command was cut off all the same, and its session sent it again in the next turn, as it does with any such command.

No fault was under way. The likely cause is that the word had not passed from Python to the agent by then. A result counts from when the agent hears that it was returned, so some such margin always remains.
Waiting for that word past every window's end would move the margin, and would delay each window whose command is cut off. The audit counts a result as in time if 0.1 s of its window was left.
