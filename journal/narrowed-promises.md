# Promises that were narrowed

Between the third release and the fifth, the manual weakened some promises, and five tests were loosened. A promise may shrink only with a proof.
A reader (a model) who wrote none of those changes compared each with the code and its tests. Those that are called restored were run.

## Restored

| Promise | It had become | Now shown by |
|---|---|---|
| No committed entry is lost or changed | Replicas could commit different entries | `TestAVoterThatCopiesALogCountsByItsVoters`, `TestARemovedReplicaThatCopiesALogDoesNotStand` |
| One job's replay compares every record | It left out rejections after the job's end | `TestAJobsReplayComparesTheRejectionsAfterItsEnd`. It still passes over those that have expired or are damaged, and evidence ends with its job. |
| A message after a job's end is in its log | Those records expired, even on hold | `TestKeptJobsOutliveTheHorizonTheirDisksAndTheirCluster` |
| A booking is charged to its own period | It could stay in the present one, or be an hour early | `TestStatedTimeFollowsAChangedPeriod`, `TestStatedTimeFindsAPeriodThatIsNotWholeHours` |
| A cluster upgrades under load, and can go back | It took a full stop | `TestAnUpgradeRollsForwardAndBackUnderLoad`, from the last release only |
| While the archive is down, a read fails with that cause | The manual gave no error or time | `TestWithoutItsArchiveAClusterServesNewJobsAndRefusesOldOnes`, `TestASilentStoreIsSoonGivenUp`. The manual gives both again. The time had [doubled for a replay](fixed-cases.md#the-regressions). |
| Every outcome has `later_settings` | Only streamed, swept or split commands had | `TestAnOutcomeHasTheSettingsThatCameWhileItsCommandRan` |
| A read reflects all that was saved | A script's state could be [2.5 s old, and not say so](bugs/a-status-was-confirmed-by-an-earlier-look.md) | `TestAScriptsStateIsNotConfirmedByALookThatBeganEarlier`. A state that may be old says `unconfirmed`, which [cannot be avoided](limits.md#a-scripts-state-while-its-lane-is-down). |

## Ruled out by a proof

| Promise | It has become | Proof |
|---|---|---|
| What is acknowledged is saved | An old image is another cluster | [A copy of a whole cluster](limits.md#a-copy-of-a-whole-cluster) |
| A device runs commands only in their window | A frozen agent's equipment may run on | [A frozen agent](limits.md#a-frozen-agent) |
| If a worker dies, the other copy carries on | That takes three workers | [One copy of a job](limits.md#one-copy-of-a-job) |
| A good majority serves unaided | After a power cut, three or five replicas wait for a dead machine | [A machine that never returns](limits.md#a-machine-that-never-returns) |
| The same | More restarts need `cluster lost`, even for a spare | [The end of an absence](limits.md#the-end-of-an-absence), [spares that are down](limits.md#spares-that-are-down). Both prove a trade-off, and not that nothing else could be chosen. |
| A revocation holds everywhere within 3 s | A node that was cut off honours a few uses | [A missed revocation](limits.md#a-missed-revocation) |
| A fault reaches others by six paths | The grid's room is another | [Room that others hold](limits.md#room-that-others-hold) |
| The same | Queues, shares and plans are paths too | [Each comes with its feature](limits.md#queues-shares-and-plans). Their wording is not proved the narrowest. |
| No node stops by itself | A node of a rehearsed recovery stops the cluster that it was copied from | [A real recovery looks the same](limits.md#folders-from-before-a-recovery). `TestAWorkerOfARehearsalOnCopiesStopsNoCluster` stays marked. |
| A call returns the first reply to its message | Only the asked job's | [A service's reply to a call](limits.md#a-services-reply-to-a-call), a trade-off |
| Any old job replays | Unless an operator has deleted its history | [Deleted history](limits.md#deleted-history) |
| The journal holds only tokens' hashes | It also has refresh tokens, under their clients' keys | [A refresh token in the journal](limits.md#a-refresh-token-in-the-journal), a trade-off |
| A continuation borrows the matching outcomes | Only those of the same process and position | [Whose outcome it is](limits.md#whose-outcome-it-is) |
| A session moves when its device fails | Only with `move=True` | [A session whose device fails](limits.md#a-session-whose-device-fails) |

## Traded for a cost

**Replay starts from any checkpoint** has become: from any that `reprise checkpoint --list` shows. The others [only speed a takeover](agreed-checkpoints.md#the-rules-in-force), and are deleted.
After 20 MiB of state was rewritten ten times, a replica [held two versions, and then one](bulk.md). By calculation, keeping one every 30 s would cost that job 56 GiB a day on each replica and in the archive, and one every 73 minutes costs 0.4.
The price is that a replay begins up to 73 minutes earlier. It still verifies every epoch, and `reprise checkpoint` makes a lasting one at any moment.

## Only the words changed

| Words | Why nothing was lost |
|---|---|
| "No command runs twice" became "no command that has an outcome" | The fourth release's page already said that a cut-off command is repeated. Each try is a new command, and no command's id runs twice. |
| `whatif` excuses changes through a linked job | The first release did so too: `TestAnswerReachesAnEndedCaller`. |
| `abort_owner` spares schedules | The fourth release spared arrays and waiting jobs too, which [now end](bugs/abort-owner-spared-arrays-and-waiting-jobs.md). |

## Still open

Each of these could be restored, so none has a proof.

| Promise | What holds | Why it stays |
|---|---|---|
| No caller or job starves another | Starts and clients' messages are [admitted in turn](one-admission-rule.md). Floods between jobs are [braked](brakes.md). Results are shed slowly or not at all, and a worker can [run out of address space](bugs/a-worker-ran-out-of-address-space.md). | No small fix is known. Marked: `TestASteepFloodIsNotTakenWhole`. The last part has no marked test. |
| A slow leader hands over in half a second | A heavy lane's takes [a second](who-leads.md), in which it may yet share its sending. | New leaders [fell from 28 in 20 s to at most 8 in 30 s](separate-machines.md#the-lead-returned-to-machines-that-could-not-carry-it), but by four changes together. This one was never timed alone, and only separate machines have heavy lanes. |
| A stream has the replies of all your jobs | Only of those that it wrote to or named, and their services | To miss no reply after a gap, a node would read the log of every job that the user has. That cost was not measured, and [one rule](who-is-heard.md) replaced three. Naming a job gets its replies. |
| A job that uses no device survives a loss | An array that has begun, a submitted script without a window, and most waiting jobs end. | Their next members or commands may have run, and the grid cannot know that those use no device. They could start set back, as [a job that waits for a booking](restore-keeps-the-calendar.md) does. That is a new replayed rule, and [the last such rule](restore-keeps-the-calendar.md#what-failed) leaked faults in three ways before it was right. |
| Evidence has nothing of other jobs | It has those that the job waited for, if the exporter may read them. | `verify` needs them to check what was passed on, and `--partial` already does without. A flag of `export` could leave them out. It needs a new field, which an older node would ignore, and so send them after all. |

## Between the fifth release and the sixth

| Promise | It had become | Verdict |
|---|---|---|
| An array inherits its member's fault | Not if it had ended | **Restored** from semantics 7: [a late lapse](bugs/a-late-lapse-left-out-those-who-took-the-result.md) |
| A lane grows under load | Not with a node that was once drained, until `finalize` | **Restored.** That wait went with [the fifth release's protocol](ending-a-protocol.md). So did an agent's power to move a lead. |
| An error in one call ends no service | Only while the service is small or not busy | **Restored** in large part from semantics 7. [The rest](failed-calls.md) is an open bug. |
| `reprise cluster` names each problem's cause | It could advise `cluster lost` for a live node | [**Restored**](bugs/advice-names-a-live-node.md) for a node that any other hears. One that is still booting is an open bug. |
| A frozen agent's equipment stops | It may run on | **Proved**: [a frozen agent](limits.md#a-frozen-agent) |
| A granted window is not lost | A short one is, if the cluster suddenly falls behind | **Proved**: [late news](limits.md#late-news-of-a-short-window) |
| A resume gives an unbroken run's files | Not under `--in-place` | **Proved**: [a counter and a checkpoint](limits.md#a-counter-and-a-checkpoint) |
| Old nodes stop after the switch | An idle one gets no work, but runs on | **Proved** by [the released executable](one-protocol.md#nodes-that-are-down), whose only other way to end may erase its keys |
| A good majority serves unaided | It waits for `cluster lost` after a majority has been down | An accepted trade-off: the old rules [lost inputs](saved-before-serving.md). |
| A dead agent's devices are down after 5 s | After 14 s, and a command may learn of it a minute later | An accepted trade-off, for [windows that outlast a stall](handover.md) |
| The lead returns to the preferred node | It stays | An accepted trade-off, for [one move at each failure](who-leads.md) |
| Any script gets helpers | Only one in a sandbox, or that asks | An accepted trade-off: [what compiled code reads](mapped-steps.md) is not seen. |
| A good majority serves unaided | Not if no witness had room, a learner dies as it reports, or a zone is lost in a move | **Open**, with marked tests in `journal/replica` |
| `prefer-zone` keeps the leads in a zone | Not on starved cores | **Open.** A slow leader is replaced wherever it is, so this and the promise of a quick handover cannot both hold for a zone that is slow. |
| No command runs twice | Unless its agent's file in `/dev/shm` is put back | **Open**, and no longer called a limit |
| A resume changes no file twice; an `unshare` outlives a recovery | Not outside the script's folders; not while the archive is down | **Open**, with marked tests, and no longer called limits |
| A step that was saved is skipped; a resume works on any machine | It runs again if it changed other state, and some resumes stop | **Open.** The old skips [gave wrong files](script-folders.md). |
| A session has one command under way, and tries each three times | It sends ahead, and short turns count as one try | **Open**: [a dead agent](lists-of-circuits.md) then costs more unknown outcomes. |
| Below its limit, a burst waits; the archive takes 200 files a second of each researcher | A burst can be refused, and one who has put the archive behind gets 10 | **Open.** Both [keep one researcher from delaying the others](one-admission-rule.md). |
| After a recovery, sharing holds | Only owners and operators see earlier jobs until the archive is read | **Proved** if no `unshare` may be undone: two histories that differ only in an archived notice leave the same folders. |
| `verify` compares every record | Only those up to the job's end | **Open**: evidence [lacks later rejections](bugs/a-replay-left-out-late-rejections.md), which `replay` compares. |

## The five tests

[Each has an entry now](loosened-checks.md#through-794c98bf). We read the changes again, and agree with those verdicts.

| Test | Verdict |
|---|---|
| An absence outlasts a wiped witness through a power cut | [Ruled out](limits.md#the-end-of-an-absence) if the other witnesses restart too. If they run on, `TestAnAbsenceOutlastsOnlyOneWitnessAtATime` demands service. |
| A failed script's last command may run once more | The old was wrong. The extra run is allowed only for the angle of the last recorded command, which the script asked for and never printed. It could hide a doubled earlier run of that angle, if the last one never began. |
| A resume that saves other bytes no longer warns | The warning described a bug. The test now demands the second save, and `test_the_last_save_counts_however_often_an_earlier_start_saved` its bytes. |
| A booking grew from 4 to 40 s | As strict: the command grew by the same 36 s. |
| Short commands' windows grew from 2 to 60 s | As strict on outcomes. The cases that are to meet a window's end keep 2 s. |
