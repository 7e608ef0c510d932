# The promise check for the new route, the queue and scripts

The [outside checker](promise-check.md) records what clients send and get while nodes fail under load, and judges that record. Whoever ran it wrote none of the product.
[Its patch](experiments/semantics-4-checker.patch) had the `rules-*` scenarios of [the last check](promise-check-4.md), and now adds `users-*`. The standard set ran without the patch.

The standard set passed, 20 of 20, at `76221e92` and at `61eba62e`. The eight new scenarios passed at `61eba62e`. No run found a loss or a wrong answer.
Six earlier runs [failed](#what-failed) through errors of the checker, and one of the six also has an event that is not explained.
Four scenarios ran again at `c879e085`, after further changes to the queue, agents and scripts. Three passed, and the fourth passes once the checker knows a new rule.

| The new scenarios at `61eba62e` | Count |
|---|---|
| Replies that were owed to a carried cursor, and came in order | 723,818 |
| Streams that those clients opened; that needed the logs | 1,867; 29 |
| Turns from the queue; that only some devices could serve; that had an equal request behind them | 4,053; 1,916; 3,677 |
| A light user's turns that passed the hog; the hog's turns that passed a light request | 250; 0 |
| Booked windows among the turns | 142 |
| Scripts run; their resumes; scripts submitted; kills of those on a runner | 46; 88; 25; 22 |
| Scripts' commands; that got `outcome_unknown`; that ran twice | 2,840; 15; 0 |
| The longest that a working cluster took to interrupt a dead script and free its device | 4.5 s |

## The new promises

"Not checked" means not by this check, whatever the repository's own tests cover. `users-selftest` plants 28 errors in a clean record, at least one for each new check, and passes only if all are caught.

| Promise | Checked by |
|---|---|
| Copies run ahead of the commit, yet nothing uncommitted takes effect. | Every earlier check, in `users-elections-*`. Leaders are killed, paused and cut off from their peers while they still feed workers, alone or with a worker lost. |
| A `Replies` cursor goes on at any node, with each part's replies in order and none missing. Repeats are dropped by number. | `cursor`: four clients that move twice a second, stay, nap for 12 s, or are away for the whole run |
| A queued request is served once, on a device with its qubits, gates and provider, and waits at its quota. | `served` and `needs`, from jobs' results, the log and the devices' own file |
| No two hold a device at once, and a booked window stays its holder's. | `calendar`, `window`, `kept` |
| A researcher's equal requests go by priority and age. A light user waits for at most two of a hog's turns. | `order`, `fair`. The hog keeps up to 90 requests queued. |
| A turn costs what was held of it. | `charge`: within 1 ms a window if no fault reached the project. Otherwise the charge must lie between nine tenths of what the devices ran and what was held. |
| A script goes on after any crash, with each line logged once and no command run twice. One incarnation acts at a time. | `printed`, `paid`. `reprise run` is killed, interrupted, paused and superseded, Python is killed, and runners are killed, stopped, paused and cut off. |
| A script's state and result are true, and its evidence reruns offline to the same output. | `state`, `offline` |
| Unequal shares, express turns, deadlines, joint requests, gaps between bookings, estimates and `shares try` | Not checked |
| Scripts' threads, inputs, Qiskit and `--continue`; runners' sandbox, limits and fairness | Not checked |
| A leader is replaced within 60 ms. | Not checked: the probes are 100 ms apart, on a busy machine. |

## What failed

| Run | Wrong | Cause | Change to the checker |
|---|---|---|---|
| The first `users-selftest` | The checker | It looked for a researcher's row of shares, which a project of one does not have. | It reads the project's row. |
| The second | The checker | A quota is charged for the 10 ms after a release, and recent use is not. | Recent use may be that much less. |
| `users-elections-3` at `8dbcc00f` | The checker | Its program slept for a second from a clock that an election had held up, and so released its own window early. | It sleeps until the window's end. |
| `users-mix-3` | The checker | It tried to damage a disk that it had just wiped. It also gave up its idle streams during the minute's wait below, and so had none to judge. | Streams are judged when the faults end, too. The first cause remains, and is rare. |
| `users-devices` | The checker | A request that meets a dead device comes back under a new id. | It follows the id. |
| The same run | **Unknown** | A paused `reprise run --resume` ended with no message, so probably by a signal. The next resume finished the job correctly. It happened as the shell that had started the checker ended, and not in 105 further pauses of that kind. | It records how each incarnation ended. |
| `rules-mix-3` | The checker | Two clients were started while no node was up, and failed at once, as documented. The checker also allowed 25 s for the minute's wait below. | It starts such a client again, and allows the minute, as it does with counted devices. |
| `users-elections-3` at `c879e085` | The checker | A new rule counts each turn as at least 100 ms of recent use. | It works recent use out by that rule, in place of the allowance of 10 ms a turn. The saved record then passes. |

## Slow, but within the promises

- If a short turn passes while its agent is dead, its command has `outcome_unknown` only a minute later. In `rules-mix-3` a session waited so, although the agent was back after 3 s.
- A worker was lost and a leader paused, half a second after another worker's restart had been called healthy. Replies then stood still for 3.1 s in `users-elections-3` at `61eba62e`, and for 1.5 s in `users-elections-5` at `8dbcc00f`. The check's limit is 5 s. The cause was not traced.
- In `rules-spare`, the slowest reply after each of nine losses of a worker took 10 to 63 ms.

## Every run

Each cell has the seed, and in brackets the load of the 32 shared cores at the run's end. Up to six scenarios shared ten of them. A run passed unless it says otherwise.
Seeds were fresh, but for the one marked †, which repeats a failed seed on the mended checker.

| Scenario | `76221e92` | `8dbcc00f` | `f390ca73` | `61eba62e` | `c879e085` |
|---|---|---|---|---|---|
| `mix-all-3` | 120452487 (69) | | | 370597682 (108) | |
| `device-kills-stale` | 924320139 (57) | | | 115838767 (112) | |
| `late-retry` | 13785946 (59) | | | 816096635 (103) | |
| `replies` | 694290837 (59) | | | 463505089 (101) | |
| `device-cut` | 25228154 (100) | | | 647718412 (129) | |
| `device-one-clock` | 356961643 (100) | | | 309390472 (135) | |
| `corrupt-3` | 953557370 (100) | | | 88941680 (129) | |
| `archive-3` | 352359304 (117) | | | 4681962 (134) | |
| `partition-5` | 816113459 (118) | | | 29912598 (120) | |
| `reimage` | 319463189 (100) | | | 929547362 (119) | |
| `crash-3` | 2325134 (118) | | | 475064990 (123) | |
| `stale-3` | 714897763 (83) | | | 251135537 (119) | |
| `member-3` | 156246582 (81) | | | 774160055 (98) | |
| `power-3` | 852636903 (83) | | | 944448435 (96) | |
| `device-clocks-back` | 768101076 (69) | | | 523670757 (83) | |
| `device-twin` | 12562286 (66) | | | 702363495 (83) | |
| `full-3` | 223598283 (66) | | | 411077619 (65) | |
| `selftest` | 510367919 (66) | | | 603619936 (65) | |
| `selftest-real-loss` | 2088100 (59) | | | 721916835 (61) | |
| `heavy-5-stale` | 227659942 (122) | | | 88317396 (30) | |
| `users-devices` | | 17088031 (63) **failed** | | 905767735 (103) | 793845973 (76) |
| `users-elections-3` | | 232364849 (120) **failed** | | 1057370668 (67) | 565147369 (67) **failed** |
| `users-elections-5` | | 429005933 (36) | | 398384307 (73) | |
| `users-mix-3` | | 972907796 (81) **failed** | | 218598735 (91) | |
| `users-replies` | | 421029879 (44) | | 55535013 (72) | |
| `users-runners` | | | 873329127 (51) | 801505180 (111) | |
| `users-runners-mix` | | | 99267393 (62) | 384198890 (111) | 651260269 (55) |
| `users-selftest` | 452485610 (97) **failed**; 27131393 (118) **failed** | | | 799115257 (71) | |
| `rules-drain` | | | 91678418 (43) | | |
| `rules-empty` | | | 839219274 (27) | | |
| `rules-lone` | | | 568399538 (52) | | |
| `rules-mix-3` | | | 178878683 (44) **failed** | | 178878683† (62) |
| `rules-partition-3` | | | 152899915 (42) | | |
| `rules-recover` | | | 675789430 (43) | | |
| `rules-recover-archive` | | | 447928957 (43) | | |
| `rules-replies` | | | 590446400 (60) | | |
| `rules-selftest` | | | 94505786 (37) | | |
| `rules-spare` | | | 832133700 (60) | | |

After the last change to the checker, `users-selftest` passed at `57253800` with the seed 441684269 (24).

## Repeated at `80a30aa2`

`standard`, on the unchanged checker, and all `users-*` passed with fresh seeds: `archive-3` 394097073, `corrupt-3` 872392696, `crash-3` 707696053, `device-clocks-back` 738918025, `device-cut` 743666334, `device-kills-stale` 672471523, `device-one-clock` 736886575, `device-twin` 692477353, `full-3` 858867757, `heavy-5-stale` 85112579, `late-retry` 429893409, `member-3` 293899127, `mix-all-3` 566736663, `partition-5` 363411760, `power-3` 92559647, `reimage` 824583539, `replies` 1022706642, `selftest` 108098028, `selftest-real-loss` 260243081, `stale-3` 456214694, `users-devices` 590797201, `users-elections-3` 569877565, `users-elections-5` 335087064, `users-mix-3` 980133753, `users-replies` 644576438, `users-runners` 538027636, `users-runners-mix` 221080959, `users-selftest` 82788789.
Only [one fix to resumed streams](bugs/broken-streams-only-repeated-themselves.md) came later. At `d94e10e4` or just after, 1,000 simulator seeds from 632393893 had no violation.
