# Checks that were loosened

A second reader (a model), who wrote none of these changes, compared each with the check before it. The outside checker and the ported cases were read, and not run.

## Through 794c98bf

| Change | Verdict | Why |
|---|---|---|
| Containment excuses jobs that met the grid's room (`fe488d34`) | **Still looser** | [No bounded room](bugs/full-room-passes-a-fault-on.md) can pass the old test. But the excuse is wider than that proof: it also covers a job that is refused alike in both runs. |
| One journal node of a seed has bad memory (`c2107e62`) | The old was wrong | Two of three that agree on a wrong digest win any vote. Two bad nodes at different times went with it, and are no longer drawn. |
| The aim of a tenth in a crowd is marked to fail (`7d3afd22`) | As strict | No test had demanded it, and `TestFairness` kept all six targets. The aim is still missed. |
| The checker excuses its own pauses and a line end, and reads from an epoch earlier (`719e396f`) | The old was wrong | [The earlier reading](promise-check-6.md#second-reading) stands. The cause of the one short answer is still unproved. |
| The `rules-*` scenarios give jobs 85 s to end, not 25 (`57253800`) | **Still looser** | The manual lets a silent agent's command wait a minute, so 25 s was wrong for those. But every job gets the minute. |
| The checker starts a failed client again (`57253800`) | The old was wrong | Only one that could not reach the cluster, and had printed nothing. It does not check that every node was down. |
| With one worker, it counts commands that were sent, not run (`09094ff7`) | **Still looser** | An early run still fails it, and a held command may rightly miss its window. But it passes if no held command ever runs. |
| Nine runs past a time limit were repeated ([list](promise-check-7.md#what-failed)) | **Not settled** | The limits stayed, but the repeats had other seeds, and no failure was traced. |
| An outside case waits 60 s for leaders before its restarts | As strict | The manual gives that order, and a stalled lane still fails. |
| A resumed script's rows had only an upper bound (`f136da0d`, `69f46e45`) | Restored | Seven commands was wrong, since a sweep may go in pieces. The rows must now be exact, but for those that a failed command gave. |
| Later segments are hidden from an old founder (`4c7e5324`) | The old was wrong | With them the copy rightly waits, which `TestFoldersThatAreBehindTheirArchiveServeOnlyOnceTheyAreRewound` demands. |
| A call waits for news of a service's end (`4a72b4b4`) | The old was wrong | The test explains a rejection, and an earlier call fails without one. It demands the same chain. |
| Requests to a stopped node are dropped (`c753a388`) | The old was wrong | No real socket outlives its process. No assertion changed. |
| A one-way cut begins with an offer (`ff8bf08e`) | As strict | It still demands a bypass and a hash within a second, and now meets the case on purpose. |
| Results may outrun a part for 10 s, not 3 (`d0b70788`) | **Still looser** | The test pins the threshold as closely as before, but the product sheds such overload 7 s later. With 3 s, an agent's release of held results cost their owner windows. |
| A session that moves between two turns has 60 s, not 5 (`ebfb9036`) | **Still looser** in time | The device stays down to the end, so the bug fails either. With 5 s, of which the first look takes 2, one run alone passed. Of three at once on two cores, two timed out, and one failed in its set-up, untraced. |
| [The case of a long record](experiments/ported-long-record-case.patch) | As strict | Both scripts kill themselves exactly if they computed the 4,000th step. Sizes and the limit are the same. |
| [The case of a late schedule](experiments/ported-schedule-case.patch) waits 300 s, not 30 | The old was wrong | It skews only the nodes' clocks, so `accept-clocks` cannot vouch for them, and seven hours take 252 s to jump. Any start still fails it. The unpatched case passed with a real stop of 320 s. |
| A read-only reader may name a job in `Replies` (`28801be1`) | Looser, but no hole | The stream has only replies to the caller's own sessions, and saves nothing. `Send` still refuses a reader. The last release heard the same job if the request listed it as written. |
| Only the failures at the end of a queue run again (`f3865a7e`) | The old was wrong | It demanded that a failure before a lent outcome run again, which the manual does not say, and which broke the order. Both results are still exact. |
| Paced files are answered `unavailable` (`91e857d6`, `ba7b43d4`) | As strict | `TestOnlyWhatOutrunsTheArchiveWaits` demands its first code again, and now the header too. |
| [The case of an old authority](experiments/ported-untrusted-node-case.patch) starts its third worker | As strict | Only the set-up changed, since `cluster wait` now misses a worker that has run. All 30 commands must still succeed. |
| The dead-lane check excuses a rationed message (`c0c24e62`) | The old was wrong | The simulator itself asks for those rations. The excuse needs a refusal of that message within 100 ms, and a request for that part within 4 s. A silent lane and an unasked ration are planted. |
| A command that outlasts its window has up to 20 sessions to be tried once | **Still looser** | A stalled try rightly does not count, and a fake clock now pins which do. But a second try that came only now and then, for another cause, would pass. |
| A command to a dead agent waits for the previous one's epoch to end | Stricter, but narrower | It was marked to fail, and could skip. It now counts the runs and replays. It no longer sends within that epoch. |
| The grid's generators give a restarted agent a predecessor | **Still looser** in what they draw | No assertion changed, but those three draws no longer give a restart without a trace, as on a new machine. |
| The test of tiny stated windows lost its mark | Stricter | Its steps are the same. A heavier user's case is marked in its place. |
| `TestARewindKeepsAnUnshareThatTheArchiveHas` is gone | Stricter | It was marked to fail. `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem` demands the same, and for restores, holds and arrays. |
| The episode `rewindUnderRetention` deletes the notices of amendments | As strict | They would otherwise save the hold, and hide a fault in reading the record. |
| Growth goes by the version that workers have saved (`fee84017`) | The old was wrong | A worker that is up may not have saved the return. One that saved it and stopped now counts, and `TestWorkersThatFailJustAsALaneGrowsDoNotLetItFork` covers that. |
| Any topology counts as saved only once the disk has it (`094fe188`) | Stricter | It was demanded only of one with a return. |
| Scripts that change a file twice must stop, and then agree in a new folder (`ee314893`) | **Still looser** | Thirteen of those were marked to fail. Two lost their second crash. The differential test no longer resets its files, but accepts such a stop. |
| `TestAnAbsenceOutlastsOneWipedWitness` demanded service after a power cut (`c8fc989c`) | Looser, by a rule | A restarted witness may be an old copy, so beside a wiped one it can hide an absence's end. `TestTwoRolledBackWitnessesCostNoEntry` has that run, and [no rule passes both](limits.md#the-end-of-an-absence). |
| The crash trials allow a failed script's last angle one more run (`b9609a3a`) | The old was wrong | The script did ask for that evaluation, and failed before it could print it. If the optimiser had had the angle before, a right run failed. A second run of any other command still fails. |
| A resume that saves other bytes no longer warns (`206f5a15`) | The old was wrong | The warning said that the job kept the earlier bytes, which was the bug. It now keeps the last, as `test_the_last_save_counts_however_often_an_earlier_start_saved` demands. |
| A booking of 4 s became one of 40 (`c032c7a3`) | As strict | The command grew with it, and is still 0.3 s too long for the rest. |
| Short commands in `test_outcomes.py` have windows of 60 s, not 2 (`e6089dc8`) | The old was wrong | With 2 s, all 26 cases passed on two cores, and one failed beside four busy loops. Its device gives 30 shots however many are asked for, so the second try of a cut-off command made 56. Those that test a window's end keep 2 s. |

The other changes to tests from `d146af46` through `6da0882e` add checks, or move a set-up into a function.

## Since 794c98bf

A check is **looser by a rule** if a rule that was chosen on purpose fails the old one. What was looser without need is **restored**.

### Serving after faults

The rule is [to wait after a majority has been down, and to serve while only a minority ever is](saved-before-serving.md).

| Change | Verdict | Why |
|---|---|---|
| One play tested the promise for minorities, and only on shared machines, one host or three zones | **Too narrow** | `minority_test.go` now draws turns of crashes, stalls and cuts. At first 19 of 240 runs [left a lane waiting](bugs/a-returned-replica-stayed-shunned.md): with workers on machines of their own, or two zones of five down. With the fix, all of 256 pass. No test has many more workers than witnesses, where [a few can still stop a lane](saved-before-serving.md#limits). |
| Power cuts beside a dead machine or spare must wait: in the replicas' tests, the simulator, `gone-then-restart`, and the test of revocations | Looser by a rule | Each demands the wait, advice that names the right nodes, and service with every entry after the command. A restart of the journal nodes alone must still serve unaided. |
| The same with a wiped disk and half gone must ask for `--accept-loss` | Looser by a rule | No witness can be believed then. It must serve once the dead return. |
| Three tests of dead drained nodes became one, which demands the wait | Looser by a rule | [The other run forks](limits.md#spares-that-are-down). The test of that fork no longer skips even lanes. |
| `TestAbsenceOutlivesAWitness` moved its workers to machines of their own | Partly **restored** | Its wiped witness on one host still passes, and is back. Its dead one now needs four workers, since an absence with only two witnesses left could not end. Another test demands the wait with three. |
| The absence that cannot end needs two dead witnesses, not one | Stricter | The old play must now serve. |
| The guard's model restarts any number of witnesses | Stricter | Two planted bugs replace one. |
| Five tests of the conditions on growth, and of what workers save, are gone | Looser by a rule | A start no longer rests on those. The test that a growth forks no lane gives the workers less to go on. |
| A drain no longer waits for one replica of several that falls silent with files | Looser by a rule | That wait ended when the command was repeated. A replica that stays has the files, and a sole one is now held for good. |

### The rest

| Change | Verdict | Why |
|---|---|---|
| The rolling upgrade excused refunds in every phase, and only logged waits | **Restored** | Until the first kill it allows no fault, and without kills no route may wait a second. After kills, a refund of any length is still excused. It passed, with 142 ms at most. |
| The lineages' two pinned seeds drew other plays under semantics 6 | **Restored** | They run under 5, and log the same lines as in the release. The simulator's and the horizon's pinned seeds were not compared. |
| Twenty-five scripts no longer resumed in a copy of their first files | **Restored** | That went with their stops. All 47 now do, and pass. |
| The manual no longer said that jobs and later windows outlast an upgrade's stop | **Restored** | The tests never ceased to demand it. |
| The outside checker excused a shortfall that was any sum of up to 40 doubtful refunds | **Restored**, nearly | Sums of 30 refunds of 0.15 to 0.5 s matched 10% of random amounts, and of 40, 62%. At most five of 40 now count, which matched 1 amount of 2,000. |
| It excuses one `outcome_unknown` for each kill of the agent, and plants errors in accounts that it judges exactly | The old was wrong | The manual allows that outcome. The log must have it, and an unfounded one is planted. |
| The case of a long record has 1,000 s, not 150 | As strict | It tests memory, and a timeout gave no verdict. The script must now succeed. |
| [Seven cases](experiments/ported-flag-file-cases.patch) and two tests keep their flags outside the script's folder | Looser by a rule | A resume begins with the first files. One of those cases no longer goes on from its own checkpoint, so its check of the output says less. |
| Two tests of others' rows pass `--in-place`, and the test of a merged log is gone | Looser by a rule | The same rule. A file that the user has changed must now stay, and the command fail. |
| A large file that another has changed no longer stops a resume at its start | As strict | That refusal was a bug. The same message is demanded once the script touches the file, in nine ways. |
| Scripts may no longer stop for a doubled file | Stricter | |
| [Five cases](experiments/ported-helper-cases.patch) and two tests pass `anywhere=True` | As strict | They get the helpers that they had, and another test demands none without it. |
| Counts of a continuation's commands leave out borrowed ones | As strict | Those were not listed before, and are now counted too. |
| [The case of an upgrade](experiments/ported-upgrade-case.patch), and the test of the next semantics, roll | As strict | The case also fails on any fault or a wait of a second. The tests of releases keep the full stop. |
| [The case of a removed runner](experiments/ported-removed-runner-case.patch) names its semantics | As strict | Only its hand-made poll changed, which would otherwise be refused for another reason. |
| Three more fields need not be in the grid's description of a job | As strict | They are new, and only gateways set them. |
| Devices must wait while every clock is a year ahead | Looser by a rule | That is the same run as a pause of all virtual machines. Two rows demand results while only some are ahead. |
| A late dependent is marked, and need not list its array's first fault | Looser by a rule | A new test demands that a search finds it. But `whatif` now excuses every marked job, even for a fault that never reached its sources. |
| A leaver's plain token and waiting job are refused | Stricter | No project pays instead. |
| A worker that was never heard is a warning, and not a listed node | As strict | The test was marked to fail, and now demands that worker alone. |
| The generator times a start to its acceptance, and no longer to the old job's finish too | Looser by a rule | That is the format's measure, and no start may wait for another call. No wait now shows a slow finish. Time an earlier release with this generator before comparing. |
| It picks a message's job when the message is due | Looser by a rule | The load no longer slows with the cluster. But beyond a session's 64 MiB of backlog, a message that was timed as late may now be rightly rejected, and have no wait. |
| The benchmark's fourth check looks at one job, and at one device's gaps | As strict | The conditions are the same, and a test compares the old with the new. |
| `scripts/test` runs in halves, and `scripts/portable` side by side | As strict | With stand-ins for `go` and Python, on 2 and 32 cores, a failure in each part failed the whole. Each package is listed once. |

The other changes to tests add checks, remove marks, or move a set-up into a function.

A third reader took the last changes.

| Change | Verdict | Why |
|---|---|---|
| The test of a changed large file accepts the refusal when the script touches it, and not only at the start | Looser by a rule | The early refusal was the bug. It also demands that the user's files are intact, and the refusal at the start has a test of its own. |
| `scripts/portable` gives the golden tests 30 minutes, not 10 | Looser | They now share the cores with the simulator. It limits no wait of the product's. |
| The rolling upgrade runs alone, and the crash trials on more clusters | As strict | Faults, limits and assertions are the same. The upgrade meets less contention. |
| The page's test keeps its crash mark outside the script's folder | As strict | A resume no longer sees the folder as the crash left it. |
| The outside checker's scripts run in a folder of their own | A narrower workload | The old layout, among the nodes' data, found a refused resume. Undo this before the next check. |

### Since 6c2ed214

A fourth reader (a model) read every changed or deleted test and checker.

| Change | Verdict | Why |
|---|---|---|
| `TestOperatorNamesWhatWasLostInAPowerCut` waits for a fourth replica to have the last entry | The old was wrong in one case; **restored** in eight | Without the wait, one case loses entry 225, which only the two lost nodes and the rolled-back one held. Three stale disks of five are beyond the promise. The others need no wait. |
| `TestAnUnheardLeaderCommitsNothingThatACensusMissed` waits before its backup | As strict | Without that, B is an entry behind and has no leader to ask, so the story never begins. The planted bug is still caught. |
| A leader that does not hand over had 60 ms of delay, not 20 | **Restored** | With 20 it [kept the lead](bugs/a-failed-handover-excused-a-slow-leader.md), which is fixed. |
| That test loses the leader's invitations, and no longer the followers' requests | **Still looser**, by a rule | Followers no longer judge. A leader that never tries to hand over, as one of the last release may not, stays with a delay of 20 ms. It went with 40. |
| Five tests no longer await the lead's return, or name the node anew for it | Looser by a rule | A lead does not go back unasked. Two now demand that, and the limits on stalls are the same. |
| `TestFailuresDoNotDelayAdvice` no longer checks that failures lengthen other waits | Looser by a rule | Each reason has its own count. The 250 ms stay. |
| The test of a failing disk in the preferred zone was deleted | **Restored** | Its successor had only a crash. It is back among the replicas' tests, for three kinds of failure, and passes. |
| The table of moves that relieve a busy node became rows of `TestWhoShouldLead` | **Still looser** in one row | No test now shows that a drained node which is still a replica is given no lead. |
| An agent's word may move no lead | Stricter | It could make ten terms. |
| Three simulated tests and two checkers wait 14 s for a silence, not 5, and one cut lasts 13 s, not 7 | As a new rule demands | With the old times no silence would begin, and they would check nothing. |
| The grid's script refunds 1.88 s more | As a new rule demands | The same 14 s. |
| A window may be opened by a second incarnation | Looser by a rule | Only once its holder has named it in a handover. |
| Some seeds draw rival agents in place of twins | **Restored** | That could change the play of 21 seeds that once failed. Those that draw rivals now also run without, and pass. Seeds that draw a flood, and the grid's mixer, still draw other plays than before. |
| A queued command's test awaits its successor's holding, and not a fault | As strict | A handover raises none. The runs are counted as before. |
| The benchmark's fourth check accepts a lapse if a device was held for another window, or a shorter window than 20 ms was lost whole | The old was wrong | Those are true losses, which it could not see. But only idle time counts against the fifth check, so nothing limits time that went to another window. In a checked run on starved cores, 174 of 5,501 windows counted as lost, so it does not accept everything. |
| It also counts the begun part of a released window | Partly **restored** | It did so for one that had been revoked before, whose time was rightly another's. |
| The tests of the gateway's fixed paces and of each epoch's quotas are gone | Looser by a rule | The paces went too. Order, turns and a bystander's wait are demanded against a modelled grid. |
| A stopped grid host held up no crossings for long | Partly **restored** | The successor covered only semantics 6. Another test now has the way round it before the switch, though neither runs a lane. |
| A distant archive is timed, and its round trips no longer summed | As strict | The 5 ms and 1 s stay, and the mark is gone. |
| A node's disk must be empty only after a later span was asked for | Looser by a rule | The note of a departure stays until then, and must still go. |
| A device's crash counts the commands that ran, and not those sent | Looser by a rule | Some are sent ahead and revoked unrun. The bound is the same. |
| The test of finding runs books 30 s, not 1 | Looser in time | It injects no fault, and asserts nothing about windows. |
| The test of a moved folder copies it, and lost its mark | Stricter | It has six variants, and another test renames. |

The other changes add checks, remove marks, or adapt a set-up.

## Tests that CI failed after the standby and the lists

These had no second reader.

| Test | Change | Verdict |
|---|---|---|
| `TestTimeIsRefundedOnceIfAnAgentRestartsBeforeTheCellAnswers` | The window and the wait before the restart are 9 s longer. | As strict. A start now refunds up to 15 s of silence, not 6, which covered the three seconds that the test counts. |
| `TestEveryControlInputNamesWhoSentItAndForWhom` | It knows the three new inputs, and saves a drain. | As strict. It does not send the drain through the API. |
| `test_a_long_routing_has_a_process_of_its_own_...` | Its first circuit is not placed. | As strict. A placed circuit that needs no swap is no longer long. |
| `test_a_booking_gives_the_rows_that_fit` | 30 rows of 0.1 s may fit in 3 s. It allowed 29. | Looser by one row. The simulated device now keeps its pace exactly, and gave 30 once. |
