# The promise check for distant lanes, growth and kept bookings

The outside checker records what clients send and get back while real nodes fail under load, and holds the record against each promise. Whoever ran it (a model) wrote none of the product.
Of 53 runs, 44 passed. They had over 1,900,000 acknowledged messages. None showed a loss, a wrong result, a command that ran twice or a replay that differed.
One found a job that missed a window which it had been promised, and that is mended. One showed a false warning, which is not traced.

Two or three scenarios shared four cores, on a machine of 32 at a load of 45 to 360. Each run had its own seed. [distance-checker.patch](experiments/distance-checker.patch) has the changes to the checker.

## What failed

**A confirmed job missed its sure window.** In `booked-recover`, a job had windows 42 s apart, and waited for a command in the first. The disk that survived was copied half a second before that window.
The loss ended the window but not its command, which then waited out the minute for an agent's word. So the second window passed unused, 32 s after its owner had confirmed it. Jobs whose first window lay further ahead got `outcome_unknown` at once.
The product was wrong. e5886419 fails such commands at the loss, and the scenario, which copies the disk at the same point, then passed.

**The machine's disk was saturated, and twice full, for about eight minutes.** Six runs failed then. Each passed later with its data in memory, which does not clear the failures, and says nothing of real syncs.

| Scenario | What the record shows |
|---|---|
| `mix-spread`, `reimage` | Commits took up to 3 and 8 s, and [packs refilled too slowly](bugs/small-packs-refill-slowly.md) for health within 40 s. |
| `years-horizon` | A restore was stopped after 45 s. By its files' times, it had spent 25 s on writing credentials. |
| `device-twin` | The call that fails a provider timed out, and no job was terminated. |
| `partition-5` | Twice, a good majority admitted one job of four in 5 s. The disk is inferred from the time of the run, and was not shown. |
| `users-mix-3` | A resume met `no space left on device`, said so, and left its job `interrupted`. The next succeeded, 6 s after the limit, so that script's log was never read or judged. |

That last run also failed `saved` and `delivery`, wrongly. With no list of jobs, the judge took scripts' messages for a ledger's, as in [an earlier check](promise-check-9.md). It now knows scripts by their ids too, and that record then passes both.

**A script was said to have read files that it never opens.** In the same run, `reprise run` warned that "the script read" several of the nodes' files, which lay in its folder. The script names no file and starts no program.
The warning is false, and [names files that should stay unnamed](limits.md#who-read-a-file). No check covers it. Six small tries, in which another process read, opened, replaced or made files, did not repeat it. [Its cause was found later](bugs/reprise-took-its-own-reading-for-the-scripts.md).

**Two failures were the checker's.** The first draft of `booked-restore` took a fault's message for its result, and held later jobs against the earlier log. And a random fault in `far-upgrade` set out to damage a disk that had been wiped 0.2 s before. It now passes over files that are still empty.

Eight more starts gave no record: six could not build the checker as Go's cache was replaced or the disk filled, one found the disk full, and one did not found its cluster in 20 s on the slow disk.

## New scenarios

No scenario had reached the shortcuts, late copies, lanes added by load, or bookings through a loss. All keep every other check on.

| Scenario | Does | Reached |
|---|---|---|
| `far-elections`, `far-mix`, `far-stale`, `far-upgrade` | Existing faults, with 16 ms round trips between nodes, and more jobs that call across lanes | A build that counted them took over 22,000 crossings by a shortcut in one run. |
| `late-copies` | Six times, a worker sends 150 ms late. In half, a twin or the leader fails meanwhile. | Copies moved in 3 to 6 s. One late worker kept them for the 10 s allowed, after another in its zone had been late, [as designed](late-copies.md). |
| `growing` | 4,400 parts on nine journal nodes, with random faults as each lane appears | From one data lane to three |
| `booked-restore`, `booked-recover` | 40 jobs book windows over a minute. At least 5 s are given up, in which their commands ran. Some suspended jobs are confirmed, and then the workers and a leader die. | By the device's own file, no command ran again, and no suspended job ran one. |

The kernel had no `netem`, so the delays come from a proxy in the checker, through the product's `--dial`. It slows neither clients nor the counted devices' agent, and a cut holds its bytes and drops none.
No error was planted for the `booked` check. The booked jobs meet their loss after the other load has ended.

## Are the earlier ports as strict?

| Patch | Verdict |
|---|---|
| [ported-checker](experiments/ported-checker.patch) | Looser in two narrow ways, each of which the manual allows. A charge may lack an exact sum of up to five doubtful refunds, and one kill of an agent excuses one `outcome_unknown`. It is stricter about refunds that are owed. Its planted error never reaches the demand for a kill, and one case has 1,000 s where it had 150. |
| [upgrade-checker](experiments/upgrade-checker.patch) | It only adds, but for the scripts' own folder, which the next patch takes back. A node that states no semantics passes for 5. |
| [standby-checker](experiments/standby-checker.patch) | **Not as strict.** It lengthened three faults for the silence of 14 s, and left three that had been chosen to outlast 5 s. |

So `crash-*` and `partition-*` no longer silenced an agent for long enough, and the demand of `avail-half-cut` that no device is declared down could not fail. All three now last 15.5 s, and passed.
`device-twin` could also pass with no change of holder, and now needs one. Still weaker: `device-kills` outlasts the silence once where it did twice, and the random mixes' cuts and pauses are too short to.

## Promises that got weaker

These come from reading the documents' changes since 00ee13eb. The brief's five promises stand as they were.

| Promise | Now |
|---|---|
| After a loss, no set-back job runs a command | It runs them in its sure windows. So work that a lost message had brought forward can be done twice, and a lost cancellation is undone. |
| A restore has copied the history when it returns | It copies for ten seconds. The old archive is needed until the cluster has the rest. |
| A restarted agent's devices wait 5 s | Without `stops_within`, they wait until the open window ends. |
| Only an operator adds lanes | The cluster does, unless `fixed_lanes` is set. A lane cannot be taken back. |
| An overloaded node refuses, and reads on | It pauses the connections of a researcher with 256 submissions open or told to wait. |
| A script's inline dependencies are ignored | A submitted script fails if they cannot be met. |

## Promises that are new or stronger

The tests were matched by name, and not run for this check. A dash means that no outside scenario checks the new part.

| Promise | The project's test | Outside |
|---|---|---|
| A shortcut takes only what is committed and what two workers vouch for | `TestNoShortcutTakesACrossingWhoseCauseIsLost`, `TestNoShortcutTakesOneWorkersWord` | `far-*`, but no worker is wrong |
| Messages that one entry causes travel together, and replay alike | `TestWhatFollowedCrossingsCauseTravelsTogether` | `delivery` and `replay` in every run |
| Resting lanes and quiet gateways miss nothing | `TestAQuietGatewayHearsLittleHoldsNothingBackAndMissesNothing` | Little: the checker probes every lane all the time. |
| Lanes are added as the load needs them | `TestLanesAreAddedWhenTheLoadNeedsThem` | `growing`, by parts only |
| A worker that stays late loses its copies | `TestALateWorkerIsReplacedBeforeItsTwinDies` | `late-copies` |
| A flood backs up in its sender | `TestAFloodBacksUpInItsSenderUnlessOthersShareItsConnection` | -, as `study-*` flood with messages and not submissions |
| The log's cache reuses no entry that is in use | `TestAnEntryIsWholeWhileItIsUsed` | `hash` and `replay`, but no heavy lane ran |
| A loss keeps sure windows, and holds the others | `TestARestoreKeepsTheCalendar` | `booked-*`, without arrays, scripts or `--allow-repeats` |
| A restored cluster serves while it copies | `TestARestoredClusterServesBeforeItHasCopiedItsHistory` | -, as the archives are small |
| A late fault lists those who took the job's result | `TestALapseThatIsToldLateReachesAllWhoTookTheResult` | - |
| Any successor outwaits equipment that may not stop | `test_a_restart_leaves_a_device_alone_while_its_dead_agents_window_lasts` | - |
| An agent moves no lead before `finalize` | `TestAnAgentsLieMovesNoLeadBeforeTheUpgradeIsFinalized` | - |
| Lost reserved time pages the operator | `TestOperatorsArePagedForWhatResearchersLose` | - |
| A notebook is a job, and `rerun --pdb` stops a past script | `test_cells_run_as_in_jupyter_and_rerun_from_evidence`, `test_a_breakpoint_is_passed_in_the_job_and_stops_its_rerun` | - |
| A script's packages are its own, and a resume gets the same | `test_packages_reach_no_other_job_and_nothing_outside_the_sandbox`, `test_a_resume_gets_the_same_versions_on_another_runner_and_by_hand` | - |
| IBM Runtime programs change only their imports | `test_the_examples_give_their_answers` | - |

## Every run

In the order of their ends. The scenarios with `upgrade` in their names begin on 794c98bf. Loop disks worked this time, so the three with `power` lost their unsynced writes.

| Scenario | Commit | Seed | Data | Result |
|---|---|---|---|---|
| `upgrade-mix-3` | 1040cc7e | 859405463 | Disk | Passed |
| `mix-all-3` | 1040cc7e | 682208120 | Disk | Passed |
| `rules-recover-archive` | 1040cc7e | 879660936 | Disk | Passed |
| `study-dead-lane` | 1040cc7e | 69631006 | Disk | Passed |
| `years-disaster` | 1040cc7e | 670327231 | Disk | Passed |
| `far-elections` | 1040cc7e | 4711 | Disk | Passed, in a build that counts shortcuts |
| `growing` | 1040cc7e | 388023131 | Disk | Passed |
| `booked-restore` | 1040cc7e | 587218548 | Disk | **Failed**: the new scenario was wrong |
| `late-copies` | 1040cc7e | 1069209289 | Disk | Passed |
| `far-mix` | 1040cc7e | 705988508 | Disk | Passed |
| `booked-recover` | 1040cc7e | 677698940 | Disk | **Failed** `booked`: the product was late |
| `booked-restore` | 1040cc7e | 400898880 | Disk | Passed |
| `power-3` | 1040cc7e | 1038761469 | Disk | Passed |
| `far-stale` | 1040cc7e | 21229861 | Disk | Passed |
| `far-upgrade` | 1040cc7e | 80365087 | Disk | **Failed** `coverage`: only empty files to damage |
| `replies` | 1040cc7e | 556344006 | Disk | Passed |
| `rules-spare` | 1040cc7e | 855655899 | Disk | Passed |
| `upgrade-power-3` | c163635b | 261361434 | Disk | Passed |
| `study-mix-3` | c163635b | 871545890 | Disk | Passed |
| `study-power-4` | c163635b | 463486771 | Disk | Passed |
| `rules-recover` | c163635b | 827663633 | Disk | Passed |
| `years-plans` | c163635b | 962360176 | Disk | Passed |
| `avail-half-cut` | c163635b | 341166305 | Disk | Passed |
| `crash-3` | c163635b | 811149061 | Disk | Passed |
| `mix-spread` | 0da1f645 | 922121781 | Disk | **Failed** `recovery`: the slow disk |
| `years-horizon` | 0da1f645 | 494015799 | Disk | **Failed** `replay`: a restore timed out on the slow disk |
| `users-mix-3` | 0da1f645 | 183586463 | Disk | **Failed** `recovery`: the slow and full disk |
| `device-twin` | 0da1f645 | 265883913 | Disk | **Failed** `coverage`: the slow disk |
| `reimage` | 0da1f645 | 1069148171 | Disk | **Failed** `recovery`: the slow disk |
| `partition-5` | 0da1f645 | 626839806 | Disk | **Failed** `available`: the slow disk |
| `far-upgrade` | 0da1f645 | 829099746 | Memory | Passed |
| `users-mix-3` | 0da1f645 | 904488298 | Memory | Passed |
| `years-horizon` | 6c7874e0 | 779881419 | Memory | Passed |
| `booked-recover` | 6c7874e0 | 35236591 | Memory | Passed |
| `selftest` | 6c7874e0 | 450881262 | Memory | Passed, and caught its planted errors |
| `archive-3` | 6c7874e0 | 119175386 | Memory | Passed |
| `mix-spread` | 6c7874e0 | 822232700 | Memory | Passed |
| `partition-5` | 6c7874e0 | 382431893 | Memory | Passed |
| `booked-restore` | 6c7874e0 | 946275846 | Memory | Passed |
| `reimage` | 6c7874e0 | 36783523 | Memory | Passed |
| `study-zones` | 6c7874e0 | 377605334 | Memory | Passed |
| `rules-mix-3` | 6c7874e0 | 278543486 | Memory | Passed |
| `late-retry` | 00ce4ec5 | 683837591 | Memory | Passed |
| `users-runners` | 00ce4ec5 | 651711051 | Memory | Passed |
| `standby-harsh` | 00ce4ec5 | 797193092 | Memory | Passed |
| `device-twin` | 00ce4ec5 | 331788398 | Memory | Passed |
| `growing` | 00ce4ec5 | 818194426 | Memory | Passed |
| `selftest-real-loss` | 00ce4ec5 | 229721235 | Memory | Caught its planted loss |
| `far-elections` | 00ce4ec5 | 655922023 | Memory | Passed |
| `corrupt-3` | 00ce4ec5 | 989988794 | Memory | Passed |
| `rules-lone` | 00ce4ec5 | 201314773 | Memory | Passed |
| `far-mix` | 00ce4ec5 | 726669273 | Memory | Passed |
| `upgrade-users` | 00ce4ec5 | 917423423 | Memory | Passed |

Of the 59 scenarios in the sets and the earlier patches, 29 were left out for lack of time, or gave no record: `device-kills-stale`, `device-cut`, `device-one-clock`, `stale-3`, `member-3`, `device-clocks-back`, `full-3`, `heavy-5-stale`, `rules-selftest`, `rules-replies`, `rules-partition-3`, `rules-drain`, `rules-empty`, `standby-gentle`, `study-repair`, `study-full`, `study-stale`, `study-sweeps`, `study-selftest`, `upgrade-mix-5`, `users-selftest`, `users-elections-3`, `users-late-release`, `users-elections-5`, `users-replies`, `users-devices`, `users-runners-mix`, `years-signon`, `years-join`.
Nor does the checker cover scale, speed, S3 or the web page.
