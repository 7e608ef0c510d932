# The promise check for semantics 6

The outside checker records what clients send and get back while real nodes fail under load, and holds the record against each promise. Whoever ran it (a model) wrote none of the product.
Of 55 runs, 43 passed. They had over 1,600,000 acknowledged messages. None showed a loss, a wrong answer or a replay that differed, but two found a resume that was refused where 794c98bf went on, and a slow disk kept the cluster from calling itself healthy.

Two or three scenarios shared five to eight cores, on a machine of 32 at a load of 110 to 640. Each run had a fresh seed. [upgrade-checker.patch](experiments/upgrade-checker.patch) has the changes to the checker.

## What failed

**A resume stopped for a file that its script never touched.** The checker ran its scripts in the folder that also holds the nodes' data. Once that had passed 256 MiB, a journal node changed a file of which the cache had no copy.
Three jobs then refused every resume, in `users-runners` and `upgrade-users`, although their script reads and writes no file. The message named the file and offered `--in-place`, as the manual said, and nothing was lost.
So the product did what it said, but promised less than 794c98bf, which had no such refusal. A researcher would have met it in a home folder, or beside another job's growing data.
1abed0bb [mends it](bugs/anothers-large-file-stopped-a-resume.md) where there is bubblewrap. The last `users-runners` ran in the busy folder again, with 599 MiB of data at its end, and none of its ten resumes was refused.

Those runs showed two more effects of a busy folder. A first start ran in a private copy, since the folder had changed just after it was copied; 099027fa mends that. And a step that writes nothing ran again, as a journal node's write was taken for its own. That still happened in the last run.

Both runs also failed `saved` and `delivery`, wrongly. A run that does not drain has no list of jobs, so the judge took the scripts' messages for a ledger's. Judged again with the scripts' ids, both records pass those checks.

The checker's scripts now have a folder of their own. So the other passes say nothing about busy folders, and a run without that change is still worth making.

**A slow disk keeps the cluster from being healthy.** Late in the check, other work saturated the machine's disk: one sync of 8 KB took 94 ms. Each run marked "the slow disk" below was not healthy 40 s after a fault.
The problem that lasted was "has yet to fetch a pack, or is too busy to say". By their files' times, the stores took 0.27 to 0.7 s for each pack, where the checker's checkpoints bring one every 0.3 s. So they were never idle.
That is [a known bug](bugs/small-packs-refill-slowly.md), in code that has not changed since 794c98bf. What is new is that it needs no stale disk: it also showed after a worker's pause. These runs ended before their later faults, so some also lacked coverage. Every other check held. `device-clocks` and `partition-5` were run again on that disk, to reach those faults, and failed alike.
`users-elections-3` also missed its 85 s to drain. Its scripts were slow but went on, and the last ended with 4 s left to finish the other jobs.
The last runs therefore kept their data in memory, to reach those faults. Their passes do not clear the failures, and say nothing of the timing of real syncs. `users-devices` and `users-elections-3` were not among them.

**One seed lacked coverage.** `study-mix-3` needs a sweep that is cut and goes on. This seed killed the agent only with the whole cluster, and three of five sweeps ended as `outcome_unknown`, one after [the minute](../docs/programs.md) that the manual allows. `study-sweeps` had such sweeps, and passed.

## Two releases side by side

No scenario had mixed versions. The four `upgrade-*` now found a cluster with 794c98bf, and keep every check on.

1. For 45 s, each node returns from a fault on either executable, at random. The faults include empty, old and damaged disks, or power cuts.
2. Halfway, the control lane's leader and a worker go forward and back, and `finalize` must be refused.
3. The old journal nodes and workers are restarted on the new release. Each journal node must still say semantics 5.
4. `finalize` runs, and faults begin within a third of a second. It may be repeated once, when they have ended.
5. Faults go on for 20 s, and disks are still put back to what the old release wrote. Each journal node must say semantics 6.

Agents take either release to the end, and the one that counts its device's runs keeps the old kit. A run fails unless a journal node and a worker went back.
No runner takes part, and no cluster is recovered or restored while mixed. No error was planted for the new check of the semantics in force.

## Promises that got weaker

These come from reading the documents' changes since 794c98bf. The changelog or the manual states each.

| Promise | Now | Checked by |
|---|---|---|
| With a good majority up, the cluster serves unaided | After a power cut or a full stop, lanes wait for any journal node that is down and not removed, even a spare. Four or six replicas restart unaided only without a spare. This buys [safety from old disks](limits.md#spares-that-are-down). | `TestAfterAPowerCutDeadSparesMustBeNamed` |
| The same | Where workers share the journal nodes' machines, a restart beside a dead machine can need `cluster lost`, which now needs workers. | `TestARestartWaitsForADeadMachineWhoseAbsenceCouldNotEnd`, `TestAWordOfALossAwaitsTheWitnesses` |
| Nodes can be added and removed under load | Until `finalize`, a lane with a node that was ever drained does not grow. | `TestALaneGrowsWithANodeThatWasDrainedOnlyOnceNoEarlierReleaseCanRun` |
| A script resumes anywhere | In a used folder it needs its cache, an unmoved folder, at most 100,000 files, and no use of a changed file beyond the smallest 256 MiB. Without bubblewrap, that change alone stops it. It no longer sees its own checkpoints. | `test_script_folders.py`, and the failures above |
| A resume skips each saved step | Not one that wrote files beside other threads or processes | `test_a_step_beside_a_program_that_writes_runs_again` |
| `reprise.map` uses free runners | Only from a runner's sandbox, or with `anywhere=True` | `test_a_map_outside_a_sandbox_gets_no_helpers_unasked` |
| `verify` compares every record | Only up to the job's end. The words changed. | `evidence`, in every scenario |
| Circuits and saved values are taken, or refused by name | More are refused: those that came out wrong. | `test_qiskit_routing.py`, `test_script_outputs.py` |

The brief's five promises stand as they were.

## Promises that are new or stronger

The tests were matched by name, and not run for this check. A dash means that no outside scenario checks the new part.

| Promise | The project's test | Outside |
|---|---|---|
| An upgrade rolls, nodes can go back until `finalize`, and agents may lag | `TestAnUpgradeRollsForwardAndBackUnderLoad`, `TestAnUpgradeIsFinalizedAmidFaults` | `upgrade-*` |
| While only a minority is ever down, a lane serves unaided | `minority_test.go` | `crash-3`, `partition-5`, in one layout |
| Inputs outlast old disks on a replica and two workers, and a grown lane cannot fork | `TestTwoRolledBackWitnessesCostNoEntry`, `TestAGrowthThatEveryWorkerMissedDoesNotForkALane` | `stale-3` and `power-3` age only a replica's disk |
| A stalled lane costs a restore nothing of the others | `TestAStalledLaneCostsTheOthersNoInput` | `years-disaster` restores, but stalls no lane for long |
| A lost `unshare` or hold is made again | `TestAnUnshareOutlastsAmendmentsThatAreMadeWithoutTheArchive` | - |
| A removed journal node cannot stop the cluster | `TestARemovedNodeEndsNoLineageThroughOneThatMissedTheRemoval` | - |
| A restore adds missing lanes | `TestARestoreAddsTheLanesThatItsConfigurationLacks` | - |
| `remove` keeps a sole replica's files | `TestARemovalWaitsForASoleReplicaThatWentDownWithItsFiles` | - |
| The horizon refuses a bucket with versions | `TestABucketWithVersionsIsDeletedFromOnlyIfTheyMayStay` | - |
| A schedule's late job runs nothing | `TestNoStaleMemberRunsAfterAnOutageOfWorkers` | `years-plans` counts starts and misses only |
| Devices wait while most clocks are far ahead | `TestJobsGoOnAndDevicesWaitWhileEveryClockIsAhead` | `late-retry` and `device-clocks` check that nothing else breaks |
| A failed call does not end a shared service, within limits on its data | `TestWhichBusyServicesOutliveAFailedCall` | - |
| Projects end with their owner's last login | `TestTheLastLogoutTakesAProjectsResultsFromWaitingJobs` | - |
| Every outcome has `later_settings` | `TestAnOutcomeHasTheSettingsThatCameWhileItsCommandRan` | - |
| A search on faults misses no dependent | `TestASearchByAnyOfAnArraysManyFaultsFindsItsLateDependents` | - |
| A resume leaves an unbroken run's files, and destroys none | `test_scripts_that_write_files_agree_with_their_unbroken_runs`, `TestPublishing` | -, as its scripts write none |
| A runner keeps a script's files, unrecorded reads are named, and notebooks refused | `test_script_notices.py`, `test_a_notebook_is_refused` | - |
| A vendor's gates run unchanged | `test_vendors.py` | - |

## Every run

In the order of their ends. † marks a run whose data was in memory. Up to `upgrade-users` at b0a5d88e, `charge` let any number of doubtful refunds explain a shortfall, and afterwards five.

| Scenario | Commit | Seed | Result |
|---|---|---|---|
| `power-3` | 695519a7 | 706951897 | Passed |
| `years-disaster` | 695519a7 | 549242135 | Passed |
| `stale-3` | 695519a7 | 446905553 | Passed |
| `upgrade-mix-3` | 695519a7 | 5019865 | Passed |
| `years-horizon` | 695519a7 | 851824224 | Passed |
| `archive-3` | 7be2bc15 | 657385964 | Passed |
| `users-runners` | 7be2bc15 | 257648101 | **Failed** `recovery`: the refused resume |
| `years-signon` | 4c79dedc | 365578902 | Passed |
| `upgrade-power-3` | 7be2bc15 | 620557616 | Passed |
| `years-plans` | 4c79dedc | 395507100 | Passed |
| `device-clocks-back` | 4c79dedc | 502678087 | Passed |
| `rules-recover-archive` | 4c79dedc | 946135025 | Passed |
| `device-one-clock` | 4c79dedc | 299409102 | Passed |
| `reimage` | 4c79dedc | 759567651 | Passed |
| `late-retry` | 4c79dedc | 1018345033 | Passed |
| `upgrade-users` | 4c79dedc | 681863282 | **Failed** `recovery`: the refused resume |
| `users-runners` | 4c79dedc | 480997895 | Passed |
| `crash-3` | b0a5d88e | 442409126 | Passed |
| `study-stale` | b0a5d88e | 335754787 | Passed |
| `users-mix-3` | b0a5d88e | 173305357 | Passed |
| `member-3` | b0a5d88e | 908162191 | Passed |
| `rules-mix-3` | b0a5d88e | 729479691 | Passed |
| `upgrade-mix-5` | b0a5d88e | 504196576 | Passed |
| `corrupt-3` | b0a5d88e | 314310636 | Passed |
| `upgrade-users` | b0a5d88e | 270434575 | Passed |
| `rules-recover` | b0a5d88e | 585119073 | Passed |
| `study-mix-3` | b0a5d88e | 712336723 | **Failed** `coverage` |
| `years-join` | 40b7f184 | 759744051 | Passed |
| `full-3` | 40b7f184 | 535945378 | Passed |
| `rules-empty` | 40b7f184 | 833500552 | Passed |
| `users-runners-mix` | 40b7f184 | 151059339 | Passed |
| `partition-5` | 40b7f184 | 914843563 | **Failed** `recovery`: the slow disk |
| `device-clocks` | 40b7f184 | 580160167 | **Failed** `recovery`: the slow disk |
| `rules-drain` | 40b7f184 | 510957931 | Passed |
| `study-full` | 40b7f184 | 987663830 | Passed |
| `device-cut` | 40b7f184 | 314089479 | Passed |
| `device-twin` | 3505c872 | 966388407 | Passed |
| `study-sweeps` | 40b7f184 | 1024377093 | Passed |
| `selftest-real-loss` | 099027fa | 1001128269 | Caught its planted loss |
| `replies` | 3505c872 | 258778641 | **Failed** `recovery`: the slow disk |
| `rules-spare` | 099027fa | 546985001 | **Failed** `recovery`: the slow disk |
| `rules-lone` | 099027fa | 290290830 | **Failed** `recovery`: the slow disk |
| `users-devices` | 099027fa | 562495859 | **Failed** `recovery`: the slow disk; and so `coverage` |
| `device-clocks` | 099027fa | 289133192 | **Failed** `recovery`: the slow disk; and so `coverage` |
| `partition-5` | 877ef78a | 177510692 | **Failed** `recovery`: the slow disk; and so `coverage` |
| `users-elections-3` | 099027fa | 293396735 | **Failed** `recovery`: the slow disk, and it did not drain; and so `coverage` |
| `upgrade-power-3` † | 877ef78a | 631878877 | Passed |
| `device-clocks` † | 877ef78a | 648705101 | Passed |
| `rules-spare` † | 877ef78a | 450002231 | Passed |
| `replies` † | 10dfdd5a | 14634649 | Passed |
| `partition-5` † | 10dfdd5a | 572582928 | Passed |
| `mix-all-3` † | 10dfdd5a | 525695763 | Passed |
| `study-dead-lane` † | 10dfdd5a | 253982865 | Passed |
| `users-runners` † | 2df07834 | 153855841 | Passed |
| `rules-lone` † | 10dfdd5a | 225164946 | Passed |

This check did not run 14 of the five sets' 53 scenarios: `device-kills-stale`, `selftest`, `heavy-5-stale`, `rules-selftest`, `rules-replies`, `rules-partition-3`, `study-repair`, `study-zones`, `study-power-4`, `study-selftest`, `users-selftest`, `users-late-release`, `users-elections-5`, `users-replies`.
Nor does the checker cover scale, speed, S3, the web page or upgrades with a full stop.
