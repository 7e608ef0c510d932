# Checks that were loosened

A second reader (a model), who wrote none of these changes, compared each with the check before it. The outside checker and the ported cases were read, and not run.

## Through 794c98bf

| Change | Verdict | Why |
|---|---|---|
| Containment excuses jobs that met the grid's room (`fe488d34`) | **Restored** as far as it can be | [No bounded room](bugs/full-room-passes-a-fault-on.md) can pass the old test. The excuse once also covered a job that is refused alike in both runs, which `TestAJobThatIsRefusedAlikeInBothRunsIsNotExcused` now forbids. |
| One journal node of a seed has bad memory (`c2107e62`) | The old was wrong | Two of three that agree on a wrong digest win any vote. Two bad nodes at different times went with it, and are no longer drawn. |
| The aim of a tenth in a crowd is marked to fail (`7d3afd22`) | As strict | No test had demanded it, and `TestFairness` kept all six targets. The aim is still missed. |
| The checker excuses its own pauses and a line end, and reads from an epoch earlier (`719e396f`) | The old was wrong | [The earlier reading](promise-check-6.md#second-reading) stands. The cause of the one short answer is still unproved. |
| The `rules-*` scenarios give jobs 85 s to end, not 25 (`57253800`) | **Still looser** | The manual lets a silent agent's command wait a minute, so 25 s was wrong for those. But every job gets the minute. |
| The checker starts a failed client again (`57253800`) | The old was wrong | Only one that could not reach the cluster, and had printed nothing. It does not check that every node was down. |
| With one worker, it counts commands that were sent, not run (`09094ff7`) | **Restored** in the simulator | An early run still fails it, and a held command may rightly miss its window. The outside check passes if no held command ever runs, so `TestACommandThatOneWorkerHoldsRunsOnceASecondIsBack` demands that each does, in a window that is long enough. |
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
| The rolling upgrade excused refunds in every phase, and only logged waits | **Restored** | Until the first kill it allows no fault, and without kills no route may wait a second. After kills it excuses refunds, since a busy machine stretches a failover without bound. `TestOneNodesDeathDuringAnUpgradeCostsAWindowNoRefund` allows none, in simulated time, but with nodes of one release. It passed, with 142 ms at most. |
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
| The table of moves that relieve a busy node became rows of `TestWhoShouldLead` | **Restored** | One row was lost. `TestADrainedNodeThatIsStillAReplicaIsGivenNoLead` now shows that on a whole cluster, with a control. |
| An agent's word may move no lead | Stricter | It could make ten terms. |
| Three simulated tests and two checkers wait 14 s for a silence, not 5, and one cut lasts 13 s, not 7 | As a new rule demands | With the old times no silence would begin, and they would check nothing. |
| The grid's script refunds 1.88 s more | As a new rule demands | The same 14 s. |
| A window may be opened by a second incarnation | Looser by a rule | Only once its holder has named it in a handover. |
| Some seeds draw rival agents in place of twins | **Restored** | That could change the play of 21 seeds that once failed. Those that draw rivals or a flood now also run without, and pass. The grid's mixer still draws other plays than before. |
| A queued command's test awaits its successor's holding, and not a fault | As strict | A handover raises none. The runs are counted as before. |
| The benchmark's fourth check accepts a lapse if a device was held for another window, or a shorter window than 20 ms was lost whole | The old was wrong | Those are true losses, which it could not see. The fifth check limits time that went to another window as it does idle time, to 5%: `TestTimeThatWentToAnotherWindowIsLimited`. In a checked run on starved cores, 174 of 5,501 windows counted as lost, so it does not accept everything. |
| It also counts the begun part of a released window | Partly **restored** | It did so for one that had been revoked before, whose time was rightly another's. |
| The tests of the gateway's fixed paces and of each epoch's quotas are gone | Looser by a rule | The paces went too. Order, turns and a bystander's wait are demanded against a modelled grid. |
| A stopped grid host held up no crossings for long | Partly **restored** | The successor covered only semantics 6. Another test now has the way round it before the switch, though neither runs a lane. |
| A distant archive is timed, and its round trips no longer summed | As strict | The 5 ms and 1 s stay, and the mark is gone. |
| A node's disk must be empty only after a later span was asked for | Looser by a rule | The note of a departure stays until then, and must still go. |
| A device's crash counts the commands that ran, and not those sent | Looser by a rule | Some are sent ahead and revoked unrun. The bound is the same. |
| The test of finding runs books 30 s, not 1 | Looser in time | It injects no fault, and asserts nothing about windows. |
| The test of a moved folder copies it, and lost its mark | Stricter | It has six variants, and another test renames. |

The other changes add checks, remove marks, or adapt a set-up.

### The standby's last tests, and the hog

A fifth reader (a model) judged these, and those of the next section.

| Test | Verdict | Why |
|---|---|---|
| `TestTimeIsRefundedOnceIfAnAgentRestartsBeforeTheCellAnswers` has a window and a wait that are 9 s longer | As strict | A start now refunds up to 15 s of silence, not 6. The same exact use is demanded. |
| `TestEveryControlInputNamesWhoSentItAndForWhom` knows three new inputs | As strict | The old rows are the same. But its drain is saved directly, so it does not show that the API names a drain's author. |
| `test_a_long_routing_has_a_process_of_its_own_...` no longer places its first circuit | As strict | A placed circuit that needs no swap is no longer long, so it could not reach that process. |
| `test_a_booking_gives_the_rows_that_fit` allows 30 rows, not 29 | The old was wrong | Thirty of 0.1 s fit in 3 s. Each must still be paid for, and 31 fail. |
| `TestAFolderThatIsEmptiedWhileItIsListedEndsItsListing` deletes the folder too | Stricter | That is the bug's case. |
| The benchmark's hog kept 1,048 requests of messages open, not 8,192 | **Restored** | In a stall it began an eighth as many. [It now needs less memory](checking-overload.md#the-hogs-process) with the old bound, and reports all that fell due. The audit's never had more than 1,048, and keeps that. |

The rest up to `00ee13eb` add tests.

### Since 00ee13eb

**The benchmark's load is no lighter.** Its workloads, its six checks and the start of each wait are unchanged. Its outbox now fills a session to 64 MiB, not 32, and the stages gain their longest time. But on separate machines a cluster now begins with another number of lanes, so state `--lanes` when comparing.

| Test or check | Verdict | Why |
|---|---|---|
| The simulator's `checkAgreement` ignores a stamp's `Followed` | **Restored** | Nothing then checked that bit. `checkFollowed` demands the later crossing in the same entry. A leader that marks every crossing between parts failed 8 seeds of 8. |
| `TestCarriedBytesAreDerivedNotRead` ignores it too | As strict | The test's own journal sets it, and no cell sends it. |
| `TestSeedsThatOnceFailed`: seed 940003729 now drew distant machines | **Restored** | Such seeds also run with the machines near. Any change to the product's messages still gives a pinned seed another course. |
| `TestAGoroutineThatFloodsARationedJobStillReachesOthers` uses `TryPost`, and lost its mark | Looser by a rule; its 2 s **restored** | `Post` still blocks, as its manual says. The bug that was marked has a way round, and no fix. |
| `TestARecoveryTellsTheGridWhatItHasSetBack` and `TestARestoreTellsTheGridThatAllIsSetBack` want the job running, not terminated | As a new rule demands; partly **restored** | Its window is an hour ahead, so [it is kept](restore-keeps-the-calendar.md). The setback still shows that the grid was told. They did not look at the window, and now do. |
| `TestLoadLeavesHeavyLanesTheirLeaderAndTheirWorkers` lost its leaders | Partly **restored** | `TestTwoHeavyLanesDoNotKeepOneLeader` demands the same of bare replicas, with a control. `TestLeadsMoveForRoomAmidFaults` has followers feign room in eight skewed seeds, which made 38 such moves. Other skewed seeds still feign no weight. |
| `TestEachRuleForALostMachineIsNeeded` tried up to 12 seeds, not one | **Restored** | Each rule has one play again, which must pass unplanted and fail planted. That of the absence names its victims. The search is kept as `TestSeedsDrawARestartThatNeedsAnAbsence`. |
| `TestDeletingAFaultChangesNoOutsiderAmongPlans`, and the other users of the grid's mixer | **Still looser** in what they draw | No assertion changed, and six lanes were added. But new draws give the three older pinned lanes other plays. |
| `checkSteering` waits for an undoubted seal | [The old was wrong](bugs/the-check-of-job-numbers-ignored-doubted-seals.md) | It still demands the exact number. |
| The flood's check of repeats goes by the answer's epoch | [The old was wrong](bugs/the-check-of-repeats-read-an-old-clock.md) | The same age excuses, by the grid's own clock. It now runs at the end, and judges a request's first such answer. |
| `onChange` passes over a request to finalize | The old was wrong | It indexed a lane which that request lacks. The loss still strikes at the operator's change. |
| `checkStudy` no longer excuses late faults under semantics 7 | Stricter | |
| `checkCommit` is split, and also takes commits that other lanes count | Stricter | |
| The three marked tests of open seeds are gone | Stricter | Their seeds must pass in `TestSeedsThatOnceFailed`. |
| `TestWindowsThatPassBetweenTwoHoldersLeaveNoOutcomeUnknown`, `TestAHolderThatIsCutOffLetsGoBeforeItsStandbyTakesOver` and `TestTwoAgentsOnOneDeviceAreNoticed` take the machine in charge, not the first | As strict | Times and assertions are the same. |
| `TestAMessageThatEndsIdlenessMeetsAFreshClock`, `mustDelayNoRoute`, `setBack`, `orphan`, `TestWhoDeclaredANodeLostIsAmongTheActs` and `TestPrometheusScrapesEveryRoleAndRaisesAlerts` share their bodies with new tests | As strict | Their own values are the same. |
| `TestHistoriesStayApart` owes a copy in even seeds | Stricter | It draws only after the play, and then audits without the old archives. |
| `TestTheGuardsModelForgetsNoPromise` has a second mode | As strict | The first is unchanged. The second leaves out the large cases without `-whole-model`. |
| `TestACellThatIsFarBehindLeavesItsNeighboursTheirFeed` lost its mark | Stricter | |
| `TestTheBeatFollowsQueuesAndHardlyDistance` ticks once more | Looser by a rule | A quick commit in the same tick now means jitter, which has a test of its own. The beats are the same. |
| `TestLoadedLanesShareTheEntriesOfOne` gives its lanes a load | As a new rule demands | Its three beats are the same, and two rows pin lighter lanes. |
| `TestTheGoalStaysThroughCheckpointsAndComesDownWithTheLoad`, `TestTurnoverEarnsRoomOnlyWithinTheLimitAndInProportion`, `TestReadersEarnAJournalNodeNoRoom` | Looser by a rule | They are still exact. A busy heap's goal may be 11 times what is live, not 6. The rows with tight limits, and the reader's, are the same. |
| `TestAClusterBeginsWithFewLanes`, `TestWorkersSetTheFirstLanes`, `TestALaneIsAdvisedOnlyIfItWouldHelp` | As a new rule demands | [Lanes follow the load](lanes-by-load.md). A cluster no longer begins with enough for all its workers, and is warned only once a lane is crowded. |
| `TestMessagesForAFullSessionWaitInOrder` has a session that refuses | As strict | The order is the same. |
| `test_a_command_is_not_blamed_for_a_pause_of_its_isolated_process` has the process stop itself | [The old was wrong](bugs/two-tests-that-failed-under-load.md) | The window and the pause are the same. It no longer meets a process's first run. |
| The tests' providers `dial` and `lab` say that they stop within 5 s | As strict | That was the default, and the new one has its own test. Go's `coin` says 1 s, and is never restarted. |
| `TestOnlyAProgramIsPacked`, `test_a_notebook_under_another_name_is_refused`, `test_options_that_cannot_be_honoured_...` | As strict | What they refused is now a feature. Other refusals took its place. |
| The test of layers lets `node` import `script/packages` | Looser by one import | A node's configuration checks the package index with it. |

The other changes add tests, or follow a new field or name.

## Three late changes

| Change | Verdict |
|---|---|
| `TestWhatTheTailLacksComesFromTheLogsInOrder` waits until its gap is whole | The same demands. It no longer opens a stream while large replies are on their way. |
| The test providers `tally`, `service` and `odd` say `stops_within=5` | **Narrowly looser.** That was the default, so the crash trials keep their course, but no longer meet the new one. `unsaid` and `spare` do. |
| The outside checker's faults of 15.5 s | Stricter in all, but they replace those of 6 s, in which an agent returns before its revocation. Both should be kept. |

## Since 52af0e12

A sixth reader (a model) read every changed or deleted test and check, and the last earlier change to `test_upgrades.py`.

**The benchmark's workloads, its hog and the start of each wait are unchanged.** Its own researchers use the Go client, in which submissions now wait in line once some are refused. That time counts as their wait, but a gateway sees fewer of them at once. The hog uses plain HTTP, and is not held back.

| Test or check | Verdict | Why |
|---|---|---|
| The benchmark lets the last handler of a terminated part be unfinished | The old was wrong; the excuse was wider than the bug, and is [narrowed](bugs/a-check-took-every-handler-for-finished.md) | A termination does not wait for fuel. The tally must be exactly that at some point of the handler, and the delivery must be logged. An inspection must now also show the process in mid-step, or an unrun handler or lost telemetry would pass. Jobs that finish are checked as before. |
| It counts a process's tally once if that is logged twice alike | The old was wrong | A process that is cut short as it finishes does so. Two that differ still fail. |
| The generator drops a start without a goroutine | As strict | By reading, the draws, due times, bounds on open calls and waits are the same. Its test now runs a whole slot. |
| A simulated agent is excused from its replies at its death | [The old was wrong](bugs/two-checks-asked-too-much-of-an-agent.md#replies-to-a-dead-agent) | But with or without this, the rivals' provider was excused in all of 24 seeds that draw rivals. **Restored** since: each incarnation that lives is owed the replies to its own results, which checks some in 21 of 33 such seeds. |
| For one lease, a command's start is not held against a restart's jump | [Looser by a rule](bugs/two-checks-asked-too-much-of-an-agent.md#a-jump-that-no-agent-has-heard-of) | Only after a majority's restart, and only by the size of the jump. A test pins both. The excuse is still needed, but a seal must now [say that it has leapt](bugs/a-leap-of-time-let-two-agents-drive-one-device.md). |
| The lineages' stand-in saves the grid's checkpoint only after its hash | [The old was wrong](bugs/the-generators-grid-saved-a-checkpoint-too-early.md) | `Host.upload` waits for it too. No check changed, and the pinned seeds keep the old order. |
| `TestSeedsDrawARestartThatNeedsAnAbsence` ran its seeds only with the planted bug | **Restored** | Any failure to finish passed for the planted one. Each seed must again pass without it. |
| `TestAScriptsStateIsNotConfirmedWithoutALookAtItsLog` had a job keep its cluster busy | **Restored** | That went round [a bug](bugs/a-script-was-never-confirmed-on-an-idle-cluster.md), which is fixed. |
| That bug's marked test wanted 30 confirmed answers of 30, and its successor wants five in a row | Looser; judged only by its author | The marked one passed or failed by chance. A stalled machine may rightly leave an answer unconfirmed. |
| A refused node of an early release need not log that it needs an upgrade | Looser by a rule | That service is gone. It must still be refused and named. |
| The test of a cancelled job's usage waits for logged time, and not for 0.3 s | Looser in time | Usage now comes from the agent, whose first statement is pinned at 0.1 s in a test of its own. The bounds are the same. |
| `TestReadersEarnAJournalNodeNoRoom` runs four cycles, not three | As a new rule demands | A rate must last 4 s to earn room. The goals are the same. |
| `test_a_booking_that_moves_after_an_upgrade_does_not_grow` reads its log until that has a second grant | As strict | The move and the grants now come from one read. The assertion is the same. |
| The layers follow the moved packages | Stricter | No circle is allowed. `history` may now import `script/record`, as the debugger did before. |
| [Six outside cases were ported](experiments/ported-sixth-release-cases.patch) | As strict, by reading | Their verdicts are the same, but for V10's, which gains a way to fail. SC15 now covers only a resume in place. None was tried on a build with its bug. |

The other changes add tests, or follow a new name or wording.

### What was tried against the fixes

| Change | Trial | Result |
|---|---|---|
| Merged gates | 4,000 random circuits with noise, resets, branches and loops, on the old and new simulator with the same seeds | All 240,000 shots were the same. |
| Stated device time | A sweep and a long command that need 3.9 s; a session; a vendor that takes lists | The right shots, and a usage of 3.902 s |
| A set-back script's wait | Its agent killed in mid-command; a restore in mid-command, then a plain confirmation | No command was repeated before `--allow-repeats`. |
| All | [An upgrade](experiments/upgrade-by-hand.py) of a running cluster of 794c98bf, with its command and agents, twice | The same hashes and records |
| The advice of `up` for a size that it ignores | Followed for `--lanes` | [No journal node started](bugs/up-advised-an-edit-that-stopped-the-cluster.md). |

Before `reprise cluster finalize`, a step that passes over a breakpoint stores one new key, `stops`. The last release ignores it: `test_the_last_release_takes_a_step_that_has_passed_over_a_breakpoint` has the real one resume and rerun such a job.

### A late change

`test_nor_does_waiting_for_a_silent_one` was loosened twice on guesses. It [read a record too early](bugs/tests-read-a-lagging-record-once.md), and is now stricter than at first.

`test_a_revoked_runner_loses_its_script_at_once` was [wrong, and is now stricter](bugs/a-test-of-revoking-raced-the-runners-silence.md).

## Later changes to the simulator's checks

| Change | Its author's verdict |
|---|---|
| A reply on which two copies differ may take 8 s longer to come, or to be told lost | [Looser by a rule](bugs/the-check-of-replies-did-not-wait-for-a-dispute.md) |
| Each incarnation that lives is owed the replies to its own results | Stricter, but for a first holder among rivals: it is owed only those, and no longer all. |
| Logical time may gain on true time only at a marked seal | Stricter |

## A second reading of the changes since fdd18b49

A second reader (a model), who wrote none of them, read every change to an existing test or check. Verdicts are by reading, unless a row names a trial. Nobody else has read the two restorations.

| Test or check | Verdict | Why |
|---|---|---|
| `TestAWindowThatAnOutstayingCommandTakesIsAFault` has 2 s, not 0.5, and repeats a lapse | The old was wrong, but the new was looser. **Restored** | It caught a missing report, but passed when only waits under a second went unreported. `TestSoIsOneThatIsShorterThanALease` fails on that, and passed 40 of 40, half of them with pauses. It needs a fault in one try of ten, so it would miss a rare loss. |
| `TestARestoreKeepsTheCalendar` has longer windows | The old was wrong, but the new was looser. **Restored** | It gave up waiting for the near bookings, so jobs that never booked would pass. It demands them again, and only a stall of 25 s fails that. Eight runs passed, and all checked the ends. A command may now be 60 s late, not 2, and a slow restore still skips the ends. |
| The audit's `overload` sets `node_memory_mib` to its limit | Looser, and undone | It failed with the default budget, at 2,107 and 2,349 MiB, and the setup was changed. The manual does advise that setting on a shared machine. But nothing would bound a default node's memory in a stampede. |
| Its starts double until one is refused | Stricter | The rate is never less than before. |
| A disputed reply may take 8 s longer | **Looser in time**; the old was wrong | It must still come or be told lost. The check takes the gate's word for the dispute, and no planted bug pins the 8 s. |
| Each incarnation is owed its own replies | Stricter on the whole | A first holder among rivals is owed fewer, but was nearly always excused. A planted loss is caught. |
| A killed journal node may first be said not to answer | **Looser in time**; the old was wrong | It must still be named at once, and called down before it is replaced. |
| The test of a session's pipe may stop two nodes | As strict | The same replies must come in order. It infers a pipe from six messages in a row with two open requests. |
| An unfinished handler must be seen in mid-step | Stricter | Three new cases fail if any state is accepted. No benchmark at full scale was run for this reading. |
| The tests of a silent agent and a revoked runner | Stricter | All 60 commands are demanded, and the act in one read. A stall of 4 s still fails the second. |
| Two Python tests wait for a verified epoch, or a logged booking | As strict, but for time | Neither 0.3 s nor 1 s was promised. The assertions are the same. |
| `TestACallIsUndoneInAnArrayAmongCallsThatAreNot` waits 4 s, not 3 | [The old was wrong](bugs/an-undone-call-took-a-recvs-timeout.md) | With 3 it now loses just the call that comes at the deadline. Time is simulated, and the expected result is the same. |
| The soak's client uses no proxies | [The old was wrong](bugs/the-soaks-client-knew-only-the-founders.md) | Its faults kill or pause, which needs none. No soak was run for this reading. |
| The upgrades ask for one job's reservations; a runner's status is read once; a port's claim is given up; time gains only at a marked seal | As strict, or stricter | The first three change only how the test gets there. |

The other changes add tests, share a helper or follow a new name.

## Since c27e25ea

A second reader (a model), who wrote none of them, read every change to an existing test, check or fixture. Another (a model) has read the restorations.

No fixture of a released semantics has changed. Those of semantics 6 are new, and 00ee13eb's own golden tests pass on them. It has none for the stalled archive, and nothing was recorded again.

| Test or check | Verdict | Why |
|---|---|---|
| The tests that keep packages and notebooks from the last release moved to 00ee13eb | Looser. **Restored** | 794c98bf can still run beside this release, so both are tried. So are both in the simulator's test of shortcuts before a switch. |
| `TestARestoreUnderTheSameAuthorityRefusesWhatWasRefused` adds a removal that is only in a notice | Stricter, but for one path. **Restored** | The notice has the archived removal too. One restore now runs without notices. |
| The marked test of an input on no running replica took any wrong count | Looser. **Narrowed** | The count now varies, but only a loss is excused, and no repeat. |
| The stall tests send messages while they wait for a segment | The old was wrong | An idle segment lasts as long as the wait. The added messages are all demanded. The lone replica now always forgets its last commit, which is the harder case. |
| The rolling upgrade runs for two releases | As strict | The checks that an agent cannot drain or stand by hold only for the older. The two ran at once, though each limits a route's wait to 1 s. They now run in turn. The one trial, on a crowded machine, failed that limit with 1.5 and 2.6 s, and was not traced. |
| An upgrade from 00ee13eb excuses an agent's handover | As strict | That is its clean stop, and only that release gets the excuse. |
| A revoked runner is healthy, and no longer paused | As strict | The act must still name the revocation. It no longer meets `--no-wait`. |
| A reader who may have been unshared asks each node once | Stricter | A client's 3 s raced the gateway's wait. Now no node may answer. |
| A run without options no longer joins a shared booking | As a new rule demands | The manual says so. Two rows gained the sharing, so that they still test their own option. |
| The test vendor's `result()` waits while its job runs | As strict | Qiskit's does. A result that comes early has a test of its own. |
| The sixth trial of files moves to another machine, and the trials have new idioms | Stricter, but not the same scripts | The seeds draw anew, and two trials resume in place, not three. Those now meet a user who rearranges her files. |
| Resumes "in a new folder" use one beside the first, not above it | The old was wrong | From above, a resume now goes back to the first. That has its own test. |
| A database's stale log is written before the crash | The old was wrong | A backdated later file is the user's. The same files are demanded. |
| The archive's lag is a problem from 20 s, not a warning from 300 | Stricter | |
| Simulated seeds that leave 3 of 13 start under semantics 6 | As strict | No pinned seed is among them, and they keep their studies and rivals. |
| A transcript of leaps gains `confirm=` | As strict | Every time is the same. |
| Python's test processes have three cores, not four, apart from Go's | As strict | No test or limit is dropped. |
| [The case of a switch beside a stall](experiments/ported-stalled-switch-case.patch) | Stricter | Under semantics 7 it passed without trying. |
| A removed runner's script holds until the removal is seen, and each line got a minute | Stricter in the first, looser in the second. **Restored** | One minute again bounds all the lines. |
| Two tests that are new since then were cut back with their fixes | **Looser than at first**; the bugs are open | An archived ledger still grows in a stall if its lane sends crossings, and a step's lost file in another folder is not made again. Each has a marked test. |

The other changes add tests, remove marks or follow a new name. `TestScriptsThatWriteFilesResumeAcrossTheFifthRelease` has no twin for 00ee13eb.


## Since fe9885a1

A second reader (a model), who wrote none of them, read every change to an existing test or check, and to the benchmark's generator and proxies. No fixture has changed.

| Test or check | Verdict | Why |
|---|---|---|
| The marked test of an unshare that is not archived became a test of its warning | Looser. **Restored** | A warning does not keep the change. Both tests stand. |
| A simulated restore may name an earlier hash than the archive's last, if it says that it goes on unverified | The old was wrong, and the new is as strict | That hash must lead to the last one, and the restored inputs must give the last one again, which nothing demanded before. |
| The new test of backups judges a stalled lane only up to its stall | As strict for what is promised | That lane takes no input in the stall. The sound lanes keep the manual's 10 s. |
| The marked test of a burst of small files retries, and judges every segment | Stricter | The 5 s are the same, and the acknowledged files must be named. Claims that are too small for a burst have a marked test of their own. |
| Two tests that lose an input pass `Partial` | As strict | One now also demands the refusal without it. |
| A stall's segments 3 and 18 are compared, not 1 and 18 | As strict | The first two now hold digests, and would have widened the bound. |
| A replica with a whole tail reports no lag, not 0 | The old was wrong | Its 0 hid the other replicas' lag. |
| The choice to go on unverified is tested apart from the fit | As strict | Both stalls get the same answers. |
| The marked test of inputs' sizes lost its row for a request | As strict for memory, and otherwise **looser** | A request still decodes to fifty times its size. It is now charged for that first, in six encodings, and refused past 96 MiB. |
| The marked test of a late `Share` names a revision, or has waited through a pause | **Looser**; that rest is open | A late copy without a revision, at a node that was never paused, cannot be told from a new request. |
| A flood of submissions takes turns, and no longer stops its connection | As strict | The bound on what reaches the handler is the same, and a cancellation must pass. The stop has its own test, for refusals. |
| The marked test of results before an outage moved from the kit to the agent | As strict for the order, but **narrower** | Its driver is scripted, so no test passes a kit's results and an outage through both. |
| The marked test of a standby lets a follower answer after 2 s | **Looser in time**; the old was wrong | A follower may be behind, so the leader answers first. It must now say nothing of a live holder. |
| A refused list is never given again, where it was divided | As strict for repeats, and **looser** for sound circuits | They fail with the list. That has a marked test. |
| An error of no known kind that lasts for 10 s forgot a crashed job, where it took an hour | Looser. **Restored** | Any such error is doubt again. |
| A vendor's words no longer show that a job is gone | **Looser** for such a vendor | Its device is down for up to an hour, and no longer free at once. No job can overlap by it. |
| The tests of rows behind a link and in another folder, and of a large file's first version | As strict | They are as they were, with their marks, since the fixes were taken out. |
| Two tests of which circuits share a list now demand the opposite | As a changed rule demands | Those rules made sound circuits run singly, and were in no release. |
| Two services that could not outlive a failed call now must; a likely start counts an express request; the check of tails also deletes one | Stricter | |
| The test of an agent of the fifth release starts the runner | As strict | `finalize` waits for that runner, so the test had passed only after another. |
| The gate's tests name the whole of a vouch, and the simulator sifts one by its own loop | As strict | They follow a new signature. |
| The benchmark has 12 of 32 threads while it offers its load, collects at up to 1 GiB, and passes untouched traffic on in a few threads | As strict | The load, the faults, the checks and the clock from which a route is timed are the same. But it disturbs the nodes less, so **part of any gain against an earlier build's own benchmark is not the nodes'**. |

The other changes add tests, remove marks or follow a new name.

## Since d04e8989

A second reader (a model), who wrote none of them, read every change to an existing test or check. Verdicts are by reading, unless a row names a trial. Another such reader judged the restorations and the later changes, in the last nine rows. No fixture has changed.

| Test or check | Verdict | Why |
|---|---|---|
| The marked test of a newcomer that dies after its report now demands a wait | [The old was wrong](bugs/the-best-log-died-after-its-report.md) | The new one now asserts its premise: in all 12 seeds, no founder has the last committed entry. |
| With equipment that runs on, a restart could revoke 12 s ahead, not 3 | Looser without need. **Restored** | None of 240 seeds needed it. The specification can allow more than 3 s, so read it before blaming a seed that does. Six of those seeds fail for making 13 to 18 calls, where the test wants 20. They show no harm, and were not traced. |
| The generated backups restored about 12 states of a run | Looser. **Restored** | A run has up to 70. All are restored again, for 6 s more of a core, and 12 runs passed. |
| They excuse a cluster's first 10 s, an outage of the store, a switch and a restored cluster's backlog | Stricter on the whole, but **wide** | The old test met only the first, and never judged the stalled lane. The 10 s were demanded of 392 states in 504. But in one archive of 18 they were demanded of none, and an excused state may also be refused as partial. |
| A resume in a new folder may ask for yet another | Looser. **Narrowed** | It must now name a file that the user has changed there, or follow her edit. Without any excuse 4 trials of 12 failed, each for such a file. With this one, 60 passed. A renamed folder or a lost cache is always excused. |
| The test of a successor that keeps dying allows 16 s, not 42 | Stricter, but for one half. **Restored** | It no longer demanded that a new limit lets a late successor have its first check. |
| A successor's first check is awaited only while it says that it is starting | As a new rule demands | The bounds are closer. The agents' other tests since fe9885a1 are new, or as strict. |
| [The case of a losing standby](experiments/ported-losing-standby-case.patch) | The old was wrong | It took a short turn for a loss. The port also demands a successor, and catches any third caller, but not in the last 2 s. |
| [The case of posting to a rationed job](experiments/ported-posting-case.patch) calls `TryPost` | **Not the same case** | It shows that the workaround works. `Post` still blocks, and the case as written still fails. |
| [The cases of a switch](experiments/ported-switch-cases.patch) go from 6 to 7 | As strict | Their verdicts are the same. [The patch that takes their fixes out](experiments/unfixed-switch.patch) applied when they were tried, and no longer does. |
| The tests of nodes of 794c98bf beside this release are gone | Outdated | [That protocol has ended](ending-a-protocol.md), and its refusal is tested. The marked test of a removal under semantics 5 now runs under 6, and that page has what is left of its bug. |
| The marked test of a session's forgotten jobs became one of jobs that have ended | **Narrower** | Only ended jobs are dropped, and only from a long list. To drop one at `Forget` would lose its replies. |
| The marked tests of floods and of busy cells go by brakes and by spinning | As strict for cells that spin | The first now demands a seventh, and full speed afterwards. The second no longer models a cell that only its messages keep busy. |
| The marked tests of a dead lane's memory and crossings let a few seconds pass | **Looser in time** | The fixes wait for a stall. The demands are the same. |
| A distant archive may lag by 5 s, not 2 minutes; a study's hold must also succeed; a slow disk must be named | Stricter | |
| The test of refusals at once passed without any refusal | Mended | It now demands some. |
| The tests that left with the line of submissions, and with an agent's saving after its provider's death | As strict | The first tested code that is gone. The second are back with that code, or have stricter heirs. The test of a quick repeat only lost its mark. |
| The restorations and the narrowed excuse above | Stricter | Each adds a demand or takes an excuse away. The narrowed one accepts any request for a folder once the user has edited a file there. |
| An unshare whose notice the test holds up must go unconfirmed | The old was outdated | It demanded a confirmation that a restore could undo. The new one demands that very error, and all that followed. |
| Three tests of scripts are marked again: rows of a table begun anew, steps that change `/tmp`, and a log behind a link | **Looser, since their fixes are out** | The old were right, and the bugs are open. Each keeps one case, and the rest left with the code. The stop for a log's repeated lines gained a case. |
| The tests of one standby at a time, and of a vendor's denial after 30 s, are gone | The old demanded rules that did harm | Their heirs show [that](bugs/a-hung-standby-shut-out-a-sound-one.md) [harm](bugs/one-throttled-request-let-two-jobs-overlap.md). The two bugs that are open again have **no marked test**. |
| An isolated process that keeps the lock has a window of 40 s, not 10 | **Looser in time** | It still catches a process that is taken for paused throughout, but now lets 4 s be misjudged, not 1. [The failure's cause](ci-failures.md) was inferred, so the old test is not shown to be wrong. |
| The crash trials pass over withdrawals when they seek a failed job's last angle | The old was wrong | A withdrawal has no program. Still only one command is excused. |
| The test of too many unsettled decisions retries while its token is unconfirmed | The old was wrong | The manual says to retry. The refusal is still demanded, within as many requests. At first any `unavailable` passed; the second reader found that wide, and it was narrowed. |
| A zoomed plot ends 0.5 s after its first value, not 0.5 s before its job ends | The old was wrong | A job that ended late put the second value in the span. The demands are the same. |
| The test of a stream's later answer also revokes a token | Stricter | |

The other changes add tests, remove marks or follow a new name. A dozen of the new tests on a real clock were repeated 6 to 30 times on crowded cores, and none failed.
