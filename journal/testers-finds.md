# What independent testers found after the fourth release

Each tester is a model that wrote none of the code. It had one part, and showed each bug on the unchanged programs, with a control. *From a fix* counts the bugs that a fix since 6b0dee3a had caused.

| Part | At | Losses | Wrong answers | Security | Stalls and lesser | From a fix |
|---|---|---|---|---|---|---|
| Studies, searches and the page | 4ad47d5b | 0 | 4 | 0 | 2 | 4 |
| Clients and connectors | 4ad47d5b | 0 | 6 | 0 | 2 | 1 |
| Upgrades and the operator's tools | 4ad47d5b | 2 | 3 | 0 | 4 | 4 |
| Execution and replay, with the clients' record | 4ad47d5b | 0 | 4 | 0 | 1 | 1 |
| Fixes to the history | daf3f87f | 1 | 0 | 1 | 2 | 3 |
| Fixes to clients and access | fef06c62 | 1 | 2 | 1 | 1 | 3 |
| Fixes to scripts | acc77a4e | 0 | 4 | 0 | 2 | 6 |
| Fixes to the journal and to stops | acc77a4e | 0 | 0 | 0 | 5 | 3 |
| Fixes to the grid and workers, with the clients' record | acc77a4e | 0 | 1 | 0 | 2 | 3 |
| The journal, with the clients' record | 082bd260 | 2 | 1 | 0 | 2 | 0 |
| History | 082bd260 | 3 | 0 | 0 | 1 | 1 |
| The operator's tools and access; one more was history's too | 082bd260 | 0 | 0 | 1 | 2 | 0 |
| Scripts | 082bd260 | 0 | 6 | 0 | 1 | 2 |
| Fixes to scripts | db914664 | 3 | 3 | 0 | 1 | 7 |
| Fixes to the grid, clients and access | db914664 | 0 | 0 | 1 | 1 | 1 |
| Fixes to the journal and to health, with the clients' record | 65956390 | 2 | 0 | 0 | 2 | 2 |
| Fixes to the history | 65956390 | 2 | 0 | 0 | 2 | 4 |
| The journal, with the clients' record | d146af46 | 2 | 0 | 0 | 0 | 0 |
| Clients and connectors | d146af46 | 0 | 4 | 1 | 2 | 1 |
| Execution, replay, the grid and studies | d146af46 | 0 | 4 | 0 | 3 | 0 |
| Upgrades and history | d146af46 | 1 | 0 | 0 | 6 | 4 |
| Fixes to devices and sessions | f405d7f6 | 0 | 3 | 0 | 3 | 5 |
| Fixes to scripts | 36d3af4d | 0 | 5 | 0 | 2 | 4 |
| Fixes to the history | 36d3af4d | 2 | 0 | 1 | 2 | 3 |
| Fixes to nodes and studies | 36d3af4d | 0 | 2 | 0 | 2 | 3 |
| The fixes of those finds | 01fc4758 | 0 | 4 | 0 | 1 | 4 |
| [The clients' record](promise-check-8.md) | 01fc4758 | 0 | 0 | 0 | 0 | 0 |

At ec4ad61c, scripts gave 13 bugs, of which 12 were from a fix, and access gave 7, of which 6 were. Those reports were lost, so it is not known that all of the scripts' are fixed.

## Fresh seeds

| At | Seeds | Broke a promise |
|---|---|---|
| 4ad47d5b | 3,000 | 0 |
| daf3f87f | 3,000 | 60, all of delivery, by a fix that c419f169 replaced |
| c3d11948 | 4,000 | 0 |
| acc77a4e | 4,000 | 0 |
| 082bd260 | 3,100 | 0 |
| 91e857d6 | 1,300 | 0 |
| 4ec5291c | 4,400 | 0 |
| d146af46 | 5,000 | 1, by [a wrong check](bugs/a-ration-was-blamed-on-a-dead-lane.md) |
| 01fc4758 | 2,500 | 2, of [containment](bugs/a-what-if-changed-a-bystanders-fault.md) |

## Cases and the outside checker

All of these ran on a crowded machine.

| Run | At | Result |
|---|---|---|
| The 210 cases of the fourth release's bugs | ca8dbd26 | 198 clear, 9 show, and 3 could not run |
| `standard` | db69fd79 | 19 of 20 passed. `device-kills-stale` [found a bug](bugs/a-replay-called-a-lost-majority-a-bug.md), and passed with that seed after the fix. |
| `rules` | db69fd79 | 10 of 10 |
| `years` | 1b9918ee | 5 of 5 |
| `users` | 1b9918ee | The first 4 of 8 passed. The rest, and `study`, were not run. |
| `standard` | a4566938 | 20 of 20 |
| The fixed case of a lane's long outage under a flood | About e6447743 | It showed: no node died, but the hashes did not catch up. Not traced. |
| All tests but the scripts' crashes, at a load near 200 | 4dbe13bb | Seven tests of the horizon timed out, and passed unchanged at a load near 70. [One of Python's](bugs/a-streamed-command-ended-early-on-a-busy-machine.md) failed. |
| CI's Go and Python tests | 4ec5291c | [One of Python's](bugs/an-overlong-command-was-tried-again.md) failed. |
| `rules` | 4ec5291c | 10 of 10. `users`, `study` and `years` were not run. |
| The 210 cases | d146af46 | 205 clear. The shunned replica and the many small files show, as known issues. Three could not run: two have ports, and one needs free cores. |
| The fixed cases, but for the heavy ones | d146af46 | 121 of 124. One needs [a port](experiments/ported-untrusted-node-case.patch), which is clear. One was too slow to set up. One failed in its founding; in 25 repeats it did so once more, as another process had taken its port. |
| The heavy fixed cases and those last two, on eight cores | 625d923a | All clear. On three cores, [the flood after an outage](bugs/a-flood-outran-a-lanes-return.md) still shows. |
| The 77 scenarios outside `standard`, `rules` and `heavy` | 3700e54c | 75 passed. `avail-5-power` waited for `cluster lost`. `checkpoints-moves-stale` [found a bug](bugs/a-move-refused-a-starting-node.md), and passed with that seed after the fix. |
| `standard` and `rules`, but for `heavy` | 01fc4758 | 28 of 29. In `selftest` the cluster broke no promise, but the checker missed one planted fault, a watcher's missed end; not traced. |
| The fixed cases, but for the heavy ones | 01fc4758 | 122 of 123; the other is the one that needs its port. |
| Upgrades of running clusters of all four releases | 01fc4758 | All held. |
