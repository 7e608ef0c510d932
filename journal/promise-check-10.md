# The promise check for admission, leads and standbys

The outside checker records what clients send and get back while real nodes fail under load, and holds the record against each promise. Whoever ran it (a model) wrote none of the product.
Of 49 runs, 47 passed. They had over 1,700,000 acknowledged messages. None showed a loss, a wrong answer or a replay that differed. One that passed showed a regression, in what jobs are told after an agent's death.

Three scenarios shared six cores, on a machine of 32 at a load of 29 to 327. Each run had a fresh seed, and all but those that fill a disk had their data on a real one. [standby-checker.patch](experiments/standby-checker.patch) has the changes to the checker.
Scripts run beside the nodes' data again, which [the last check](promise-check-9.md) had given up.

## A dead agent costs more jobs a minute

In `standby-harsh` a standby took over 13.4 s after its holder died, as promised. But three of the four devices then ran nothing until a minute after the death, under four healthy holders.
No check failed. It showed only as a low count of changes of holder.

Those devices' jobs had sent commands for short windows, which ended before the death was noticed. Such a command gets `outcome_unknown` a minute after its window, and a takeover does not hasten that.
[The design](handover.md) accepted this, but the gap in which it happens grew from 5 to 14 s. So it now reaches windows that start long after the agent's lease ended, whose commands cannot have run.

One job booked windows of 0.9 s at stated times, and sent one command for each. Its agent was killed, and started again 16 s later. Times count from the kill, in one run of each commit.

| The window starts after | 6c2ed214 | 612046d2 |
|---|---|---|
| 1 and 3 s | `outcome_unknown` after 61 and 63 s | The same |
| 6, 8, 10 and 12 s | `revoked` after 5, 5, 7 and 9 s | `outcome_unknown` after 66, 68, 70 and 72 s |
| 15 s | `revoked` after 12 s | `revoked` after 14 s |

Nothing is lost, and the error is not false. But by the manual a session repeats a revoked command by itself, while an uncaught `outcome_unknown` fails a script. Such windows [now fail their commands as they end](bugs/windows-after-a-dead-agents-lease-waited-a-minute.md).

## What failed

**`device-twin` expected a replaced agent to exit.** It now stays as a standby, on purpose. The ported scenario demands that it exits or is listed as one, and that it runs nothing after its successor.

**`users-runners` lacked coverage.** Its jobs took over 30 s to drain, of the 85 allowed. The checker's own streams give up after 30 idle seconds, so none was open when the replies were counted. It now counts them before the load ends, too.

## What the checker gained

Faults that were chosen to outlast 5 s of silence no longer reach that rule. So `device-kills` also pauses for 15.5 s, `device-cut` also cuts for 17 s, and `device-twin` also waits 15 s. The scenarios with those faults that ran at cbbdea8c had only the shorter ones. The random mixes are unchanged.

Two new scenarios give the agent that counts its device's runs a standby on another machine, with `StopsWithin` of 1 s.

| Scenario | Faults | Demands, besides all other checks |
|---|---|---|
| `standby-gentle` | Drains with and without a standby, SIGTERM, and pauses of 7 s | No window is revoked. A command that finishes in its window keeps its result. The successor runs within 5 s. |
| `standby-harsh` | The holder is killed, paused or cut off. A drain meets the death of the holder, the control lane's leader or every worker. | The standby runs within 18 s, or 23 s after such a drain. |

In both, no two holders use a device at once, and none runs after its successor. The judge caught each of three planted errors. A command ran 0.2 to 0.7 s after a drain or SIGTERM had ended, and 13.4 to 14.5 s after a death, pause or cut.

## Promises that got weaker

These come from reading the documents' changes since 6c2ed214. The brief's five promises stand as they were.

| Promise | Now |
|---|---|
| A silent agent's devices count as down after 5 s, and it stops its equipment by then | After 14 s and 11 s. See above for the cost. |
| A replaced agent exits | It stays as a standby. |
| While only a minority is ever down, a lane serves unaided | The specification names four exceptions, such as witnesses that fail too, or a zone that is lost while its replica moves. |
| A burst of submissions waits in the gateway | What would wait half a second is refused with a time to retry. |
| A session's command may be unknown only if it was running | So may each that was sent ahead. |
| An archive takes 200 files a second of each researcher | 10 of one who has put it behind. |
| A lead returns to its preferred node | It stays unless that node is clearly better. |
| A resume in a new folder goes on | It stops if it uses a file that differs from the one that the job first found. |

## Promises that are new or stronger

The tests were matched by name, and not run for this check. A dash means that no outside scenario checks the new part.

| Promise | The project's test | Outside |
|---|---|---|
| A drain, SIGTERM or stall of 8 s costs no window or result | `TestADrainOrAStallCostsAJobNothing` | `standby-gentle` |
| A standby takes over after 13 s, and no command runs in both | `TestAStandbyTakesOverWithin15Seconds` | `standby-harsh`, `device-twin` |
| Without `stops_within`, a standby outwaits open windows | `test_a_standby_leaves_a_device_alone_while_its_dead_holders_window_lasts` | - |
| Researchers take turns, and running jobs go first | `TestAFloodOfStartsHoldsUpNoOtherOwnerAndNoRunningJob` | `study-*` flood with messages, and do not check turns |
| The repeat of an accepted submission is never refused | `TestOnlyASubmissionThatWasNeverAcceptedIsRefused` | `saved` repeats each, but not under a flood of starts |
| A message to an ended job is saved once, though its stream is forgotten after 20 s | `TestARetryToAJobThatWasForgottenEarlyIsInDoubt` | -, as no lane gets so crowded |
| Commands that are sent ahead run once and in order | `test_a_list_in_several_requests_is_sent_ahead_and_runs_once_in_order` | - |
| A vendor gets a list as one job, and never twice | `test_no_circuit_of_a_job_whose_outcome_is_unknown_is_sent_again` | - |
| A failure costs one move of the lead, and an agent can cause none | `TestWhoShouldLead`, `TestAnAgentIsServedThroughAFollower` | `available` checks only that lanes serve |
| A replica with a slow disk counts as filled | `TestAStoreIsFilledThoughPacksComeFasterThanItsDiskTakesThem` | `recovery`, though no disk was made slow |
| After a recovery, earlier jobs stay hidden until lost unshares are repeated | `TestWhoMayHaveBeenUnsharedIsKeptOutUntilTheNoticesAreRead` | - |
| A runner keeps a cancelled script's files | `test_a_runner_keeps_the_files_of_a_script_whose_job_is_ended_under_it` | - |
| A moved folder does not pass for a new one | `test_another_machine_knows_what_code_outside_steps_wrote_to_a_moved_folder` | - |
| `acts` lists who declared a node lost | `TestWhoDeclaredANodeLostIsAmongTheActs` | - |
| `whatif` excuses only real heirs | `TestOnlyTheRealHeirsOfAFaultThatIsNoLongerListedAreExcused` | - |

## Every run

In the order of their ends. The `upgrade-*` begin on 794c98bf.

| Scenario | Commit | Seed | Result |
|---|---|---|---|
| `crash-3` | 877152e9 | 861298381 | Passed |
| `mix-all-3` | 877152e9 | 137381910 | Passed |
| `upgrade-mix-3` | 877152e9 | 4758434 | Passed |
| `late-retry` | 877152e9 | 410986449 | Passed |
| `replies` | 877152e9 | 225756046 | Passed |
| `device-twin` | cbbdea8c | 65740418 | **Failed** `once`: the checker expected an exit |
| `standby-gentle` | cbbdea8c | 1042687977 | Passed |
| `standby-harsh` | cbbdea8c | 247055797 | Passed |
| `device-kills-stale` | cbbdea8c | 582429778 | Passed |
| `corrupt-3` | cbbdea8c | 348786552 | Passed |
| `rules-mix-3` | bb0f90b8 | 329163534 | Passed |
| `study-mix-3` | bb0f90b8 | 728009735 | Passed |
| `users-mix-3` | bb0f90b8 | 37552986 | Passed |
| `standby-harsh` | bb0f90b8 | 399669767 | Passed |
| `years-plans` | bb0f90b8 | 183144660 | Passed |
| `device-twin` | bb0f90b8 | 647510519 | Passed |
| `users-runners` | 612046d2 | 364403313 | **Failed** `coverage`: its own streams timed out |
| `study-sweeps` | 612046d2 | 864673497 | Passed |
| `upgrade-users` | 612046d2 | 519894206 | Passed |
| `years-horizon` | 612046d2 | 947953018 | Passed |
| `years-disaster` | 612046d2 | 943778208 | Passed |
| `device-cut` | 612046d2 | 321995031 | Passed |
| `rules-recover-archive` | 612046d2 | 282526249 | Passed |
| `users-devices` | 612046d2 | 532203062 | Passed |
| `partition-5` | 612046d2 | 399365175 | Passed |
| `users-runners` | 612046d2 | 974638395 | Passed |
| `archive-3` | 612046d2 | 1052926729 | Passed |
| `stale-3` | 612046d2 | 666938675 | Passed |
| `full-3` | 612046d2 | 273657026 | Passed |
| `member-3` | 612046d2 | 897843075 | Passed |
| `reimage` | e063cf74 | 469605830 | Passed |
| `study-dead-lane` | e063cf74 | 7803354 | Passed |
| `upgrade-mix-5` | e063cf74 | 72449245 | Passed |
| `years-signon` | e063cf74 | 110410379 | Passed |
| `rules-spare` | e063cf74 | 802360905 | Passed |
| `years-join` | e063cf74 | 433286095 | Passed |
| `device-clocks-back` | e063cf74 | 1018659117 | Passed |
| `device-one-clock` | e063cf74 | 56670689 | Passed |
| `study-zones` | e063cf74 | 121349647 | Passed |
| `selftest` | e063cf74 | 307228509 | Passed, and caught its planted errors |
| `study-full` | e063cf74 | 37602678 | Passed |
| `study-repair` | e063cf74 | 316046369 | Passed |
| `rules-recover` | d8b34a47 | 1022329005 | Passed |
| `rules-empty` | d8b34a47 | 246097107 | Passed |
| `selftest-real-loss` | d8b34a47 | 291070719 | Caught its planted loss |
| `users-elections-3` | d8b34a47 | 449248098 | Passed |
| `rules-lone` | d8b34a47 | 866204211 | Passed |
| `rules-partition-3` | d8b34a47 | 490732820 | Passed |
| `study-stale` | d8b34a47 | 994401903 | Passed |

No run lost unsynced writes: `power-3`, `study-power-4` and `upgrade-power-3` need loop disks, and were left out.
Of the six sets' 57 scenarios, time left out 10 more: `heavy-5-stale`, `rules-selftest`, `rules-replies`, `rules-drain`, `study-selftest`, `users-selftest`, `users-late-release`, `users-elections-5`, `users-replies`, `users-runners-mix`.
Nor does the checker cover scale, speed, S3 or the web page.
