# Open bugs, and what helps

The README's [known issues](../README.md#known-issues) give these in short. What no fix can end is in [limits](limits.md).
A link leads to the cause, and to what has been tried. [Concepts](../docs/concepts.md#glossary) explains the terms. A marked test is one that is expected to fail.

## Lost data

| Problem | What to do | Marked test |
|---|---|---|
| If all replicas of a lane go down, and the site is lost later, a restore [ends every lane there](limits.md#an-input-on-no-running-replica). A timer that sent to another lane is enough. | Bring a stopped lane back promptly. | `TestAnInputThatIsOnNoRunningReplicaCostsTheOtherLanesNone` |
| While the backlog of a lane's long stall is being archived, a restore [ends where the stall did](stalled-lanes.md). The second restore of a very young cluster can give up a stall without a warning. By the code, inputs that data lanes take while lane 0 has no majority are not restored. | Nothing is known to help. | |
| A file of gigabytes, or small files that come a few at a time faster than a distant archive takes them, [hold back the archive](bugs/a-burst-of-small-files-held-back-a-lane.md) of their lane. `reprise cluster` says so after 20 s. | Give the store more bandwidth. | `TestNorDoFilesThatComeAFewAtATime` |
| A bucket that takes 0.3 s or more for each request [falls ever further behind](bugs/a-slow-bucket-fell-behind.md). | Use a nearer one. | |
| A restore does not name the files of a job that were only on a lane which lost every replica. `replay --archive` misses a deleted tail if an earlier one of its segment is left, and a file of an earlier release whose claim is lost too. | Check recent jobs with `reprise source`. | |
| An `unshare`, a hold or a revocation succeeds while the archive is down, so [a recovery or restore can undo it](bugs/a-recovery-undid-an-unshare-or-a-hold.md). Only the first two warn. | Repeat recent changes afterwards. | `TestAnUnshareIsNotConfirmedBeforeItsNoticeIsArchived` |
| On one machine, history [goes into the folder beneath](limits.md#an-archive-beneath-a-missing-mount) an archive's disk that is mounted by hand, if that is missing at first use. | List the mount in `/etc/fstab`. | `TestNoArchiveBeginsBeneathAMountThatIsMadeByHand` |
| The old cluster's horizon deletes the history of one that was restored with `--no-copy`. | Let the restore copy. | |
| A copy of the founding `client.json` that only the libraries have used [keeps its right to found](limits.md#a-copy-of-the-right-to-found). The advice to run `cluster lost` can name a node that is still booting. | Keep no copy. Name only a machine whose disk is gone. | `TestACopyOfTheRightFoundsNothingWhereNoTraceIsLeft` |
| A resumed script [can add lines twice](lines-in-other-folders.md#limits) to a file outside its folders. It warns, but not if steps or another program add to the file, or the cache is gone. If the script begins such a file anew, it lacks the lines of skipped steps. | Write inside those folders, or use `reprise.save`. | `test_nor_to_a_file_in_another_folder` |
| A continuation of a script [adds again](bugs/a-continuation-doubled-rows-in-silence.md) the lines that the first job added to a file, and only warns. | Move the file away first. | `test_a_continuation_adds_no_row_twice` |
| In a resume, compiled code [can change a large file](publishing.md) at once, with no version kept, if it lies beyond the folder's smallest 256 MiB. A program that removes a repository again removes whatever is there by then. A paused first start on a machine with another cache writes on until its next request. A runner keeps only the files of a script's last start. | Keep a copy of large files. | `TestALargeFileThatCompiledCodeChangesKeepsItsFirstVersion` |
| Results that a device returns, or is still passing on, after a stop's 3 s [are lost](bugs/an-outage-overtook-returned-results.md). So are those of a failed device, if another window of that outage is about to end. | Drain the agent first. | |
| When a provider's process dies, the results that it had returned and that were not yet saved [are lost](bugs/a-dead-providers-agent-let-a-command-run-twice.md), up to a whole list. Their commands get `outcome_unknown`. | A smaller `together` loses fewer. If they are safe to run twice, use `retry_unknown=True`. | |

## Wrong answers

| Problem | What to do | Marked test |
|---|---|---|
| A vendor's job that outlives a crash is not cancelled by a standby on another machine, or if the backend cannot find a job by its id. Nor is it if it began over an hour ago, and its vendor cannot be asked. | Set `stops_within`. | `test_so_does_one_that_was_left_on_another_machine` |
| Before `cluster finalize`, or with an agent of the last release, a booking's commands that were sent ahead [still run](bugs/cancelled-commands-ran.md) after their batch is cancelled. They [run out of order](lists-of-circuits.md) after a full mailbox. An outcome does not show settings that [changed and changed back](bugs/an-outcome-lacks-later-settings.md). | Release the booking. Stream the shots. | |
| A command [runs twice](bugs/a-command-that-never-began-was-unknown.md) if someone overwrites its agent's file in `/dev/shm` with an older one. A booking that survives a restore [can repeat work](restore-keeps-the-calendar.md#what-remains). | Never restore that file. Have owners check their bookings. | |
| If most journal nodes' clocks are ahead at a start, [they are believed](limits.md#clocks-that-are-ahead-at-a-start), though all other machines' are right. | Check the clocks before a start. | `TestWorkersClocksKeepAStartFromBelievingClocksThatAreAhead` |
| If a power cut sets the clocks back for over 30 s, [windows run late](bugs/windows-ran-late-after-clocks-were-reset.md). | The same | `TestClocksThatAPowerCutHasSetBackLetNoWindowRunLate` |
| A resume can see other state than an unbroken run: a library's settings that a skipped step made, a file that it [removed unread](limits.md#a-removed-file-and-a-missing-one), a step's file in another folder that is gone, files' times in a new folder, scratch files on a runner that do not match a step's saved result, or without bubblewrap, a file whose full path another program knows by itself. | Keep steps free of side effects. Install bubblewrap. | `test_a_skipped_step_leaves_a_librarys_setting_as_it_did`, `test_a_resume_has_a_steps_file_that_is_gone_from_another_folder` |
| A resume that moves a checkout out of its folder leaves the `.git` behind. A large file that it appends to and then removes stays. | Resume with `--in-place`. | `TestARepositoryThatLeavesTheFolderGoesWithItsCheckout` |
| A record [lacks a file](limits.md#who-read-a-file) that another program or compiled code has read. Nothing says so if it lies outside the script's folders, or on macOS. | Pass every data file with `--input`. | |
| Up to a second of a stall [is charged](bugs/a-stall-inside-a-window-is-charged.md). A wait that is refunded [still counts as use](bugs/time-lost-to-a-drain-was-charged.md) in the queue. | Ask an operator for more quota. | `TestAWaitThatIsRefundedCountsAsNoUse` |
| A continuation gets borrowed outcomes at once, so its processes can meet in another order. That of a corrected script stops borrowing where the old one caught an error from a session's block, and [measures the rest again](bugs/a-mended-exception-shifted-a-scripts-requests.md), though its rerun matches. | Submit it as a new job. | `TestAContinuationsProcessesMeetInTheJobsOrder` |
| A search finds an heir of over 256 faults by any fault. A place in the queue counts requests that wait for quota. A restored job can read both held and expired. `reprise cluster` has no problem for some idle devices. | | `TestAnHeirOfManyFaultsIsFoundByNoOther`, `TestAPlaceInTheQueueCountsNoRequestThatWaitsForQuota` |
| In very rare cases, damage in [a checkpoint of the first three releases](limits.md#a-checkpoint-of-the-first-three-releases) goes unnoticed, [an id names two jobs](limits.md#one-id-in-two-restores), or a call [gets another job's reply](bugs/a-call-got-another-jobs-reply.md). | Replay the grid while the old history is kept. | `TestTwoJobsMessagesNeverShareAnAddress` |

## Security

| Problem | What to do | Marked test |
|---|---|---|
| After someone leaves, their schedules [charge their project](limits.md#a-leaver-who-never-calls-again) for 30 days, and their other jobs to their ends. | Run `reprise token revoke --user NAME`. | `TestALeaversScheduleStopsWithinAWeek` |
| An agent's drain or resume that the network holds up can undo a later one. So can a `Share`, a `RevokeToken` for a user or a `ChangeTopology` that names no version. | [Name the version](../docs/api.md#errors-and-retries), as the clients do. | `TestALateCopyOfADrainUndoesNoResume` |
| A removed node's disk can [yield the cluster's keys](credentials.md), and it can [join again](joining.md) by a token that it did not join with, or any from before `cluster finalize`. Clients never hear that a journal node's key is revoked. Only a person's last logout ends a refresh token. A bucket whose versioning is suspended keeps deleted history unannounced, unless the nodes may ask it. | Revoke the token, and replace the keys. Grant `s3:GetBucketVersioning`. | `TestAMachineThatJoinedBeforeTheSwitchStaysOutOnceItIsRemoved` |
| A job's readers get [every file that its steps wrote](kept-files.md#who-may-read-them) in its folders, and see the names and hashes of the others that it left on a runner. Logs from before semantics 7 have hashes of the other files in a script's folder. | Write secrets in `/tmp`. | `test_nor_are_the_names_of_those_files` |
| A runner holds the lines that a notebook's steps or a helper have printed, and does not count them. A rerun of another's script can fill the disk that has the temporary folder. | Revoke that researcher's tokens. | |
| An error in one call [ends a service](failed-calls.md) that has no supervisor, if it comes in a later step, or in a busy process after very many changes. | Answer calls in a [supervised process](../docs/programs.md#when-a-process-fails). | `TestACallThatFailsInALaterStepEndsNoService` |

The rest only delay or refuse work.

## Power cuts and failed machines

| Problem | What to do |
|---|---|
| After a power cut or a stop of all nodes, a lane [waits for an operator](limits.md#a-machine-that-never-returns) if any journal node stays down, [even a spare](limits.md#spares-that-are-down). | Start that node. If its disk is gone, run `reprise cluster lost NAME`. |
| In a large cluster, a lane [also waits](saved-before-serving.md#limits) if one replica and half of the few workers that keep notes on the lane fail just as another replica returns. | Start the failed nodes, or run the command that `reprise cluster` names. |
| Before `cluster finalize`, a lane of three or five replicas [stops](zones.md#limits) if a zone is lost just as a replica moves within that zone. | Bring back the old or the new replica. |
| If two of a part's workers are cut off together with their lane's leader, both [go back to a checkpoint](fence.md#limits). That takes a cut of over 3 s, or 1 s in a lightly used lane. Messages were delayed by 5 to 12 s. | Keep workers in separate zones. |
| While one lane is down, jobs in other lanes stop once they have sent 64 MiB to each other (`TestCrossingsThatTheirOwnLaneHasStampedHoldNobodyBack`), or if they wait for memory that one of its jobs holds (`TestACellOfALaneThatIsDownGivesUpItsMemory`). While they send to each other, the archive grows with the square of the time (`TestNorDoesAnArchivedOneWhoseLaneSendsCrossings`). | Bring the lane back. |
| A disk that fills up between one checkpoint and the next may be unable to free space by itself. | [Make room on it](../docs/recovery.md#a-full-disk). |
| On 400 separate machines, messages [took about 200 ms](separate-machines.md) for the seven seconds that a run had left after a leader's death. The cause is unknown. | Nothing is known to help. |
| A worker that returns runs a part of about 50 MB [from the older checkpoint](catching-up.md#with-much-state), since the early one takes over 5 s to store. | Split the part. |

## Recoveries and restores

| Problem | What to do |
|---|---|
| A node that is left over from an abandoned recovery [stops the cluster that it was copied from](lineages.md#second-reading-of-ended-lineages-kept-logs-and-receipts), if it reaches that cluster. | Start the journal nodes with `--accept-loss`. Rehearse with a restore, and never with a recovery. |
| After `cluster replace` of a founding journal node, a restore with the cluster's own folder is refused. | Restore into a folder from `reprise init`. |
| `replay --archive` [refuses an archive](bugs/the-check-of-an-archive-missed-no-tail.md) that restores whole, if all replicas of an idle lane were down. It passes one whose restore needs `--partial` because a large file held a lane back. | Pass `--through EPOCH`. Rehearse with a restore. |
| After a recovery that had neither the archive nor a node's list of past jobs, [lists of jobs fail](limits.md#lists-without-an-archive-or-a-catalog). | Bring the archive back. |
| A recovery cannot be repeated from the old folders once [deleting old history](horizon.md#limits) has removed their last copy of the list of past jobs. | Delete no history until you are content with a recovery. |
| A restored cluster copies the old archive. If that archive is [wholly gone](bugs/a-copy-never-ended-once-the-old-archive-had-lost-an-object.md) before then, or its horizon passes the restore, the copying never ends. | Keep the old archive until the copying has ended. |
| After a restore, a script's commands in the queue [wait](bugs/a-plain-confirmation-cost-a-script-its-booking.md), even if it would rather go on to its booking. | Run `reprise confirm JOB --allow-repeats`. |

## Older releases

| Problem | What to do |
|---|---|
| After `reprise cluster finalize`, a runner, an idle worker or a spare journal node of the old release gets no work, but [does not exit](one-protocol.md#nodes-that-are-down). | Upgrade it. `reprise cluster` names it. |
| After a recovery, a client from the first three releases may keep getting `data_loss`. | Open a new client. |
| A change of the topology that a node of the last release takes [has `121:0` in its act](bugs/a-late-copy-undid-an-unshare.md). | Ignore it. |

## Overload and memory

| Problem | What to do |
|---|---|
| Several nearly full services, each with a quarter of `node_memory_mib`, [can take a worker past its memory](bugs/flooded-parts-overfill-a-worker.md) if all are flooded with calls. A tenth too much was seen. | Keep their `memory_mib` under a twelfth of `node_memory_mib`. |
| At ten times the reference load on separate machines, one lane [can fall seconds behind](where-the-time-goes.md#ten-times-the-load-again), and takes about 15 s to catch up. | Nothing is known to help. Two more lanes did not. |
| Jobs that send each other more than the cluster can carry [run in spurts](brakes.md#limits), and the hashes lag by some seconds. Before `cluster finalize`, they fall ever further behind. Replies and telemetry have no brake. | Cancel those jobs, or add cores. |
| Overload that comes from devices' results or from calls [eases slowly, or not at all](shedding-overload.md#limits), because booked windows are kept. A flood of messages is also accepted in full for its first 1.5 s. | Cancel the jobs, or add cores. |
| On a machine that is short of cores, a hostile job can [delay other jobs' messages](bugs/a-hostile-job-stalls-routes-on-busy-cores.md) by half a second, where 200 ms is promised. | Leave some cores spare. |
| A job whose arguments look like a script's with hundreds of thousands of words is slow to show. A hundred reads of it at once took over a minute. | Revoke that researcher's tokens. |
| A `hold` of a job that rests on over 16,384 others [can be saved in part](bugs/a-hold-of-a-large-study-gave-up-halfway.md) if a leader fails meanwhile. | Repeat the hold. |
| A Go session that has written to hundreds of thousands of jobs stalls or ends after a gap in its replies (`TestASessionKeepsNoJobThatItHasForgotten`). | Open a new session now and then. |
| Submitting a program of about 1 MB can [delay other jobs' messages](promise-check-13.md#the-largest-program-stalls-other-routes) by 0.3 s. | Keep programs small. |
| At about 9,000 starts a second, a watch of jobs [can fall tens of seconds behind](at-the-limits.md#a-surges-ends-are-reported-late) until the surge ends. | Ask for the jobs that matter by their ids. |
| `reprise bench --surge-starts` [fails check 5](at-the-limits.md#check-5-under-a-surge-of-starts). On a large machine, `reprise audit overload` [can fail for memory](at-the-limits.md#the-audits-overload). | Read the other checks. |
| When the leaders' site is cut off, a reply can [take 2 to 5 s](promise-check-13.md#three-sites), and not the usual half second. | Repeat the request. Nothing is lost. |
| On busy cores, a zone that freezes or returns can [delay messages by up to 4 s](soak.md#with-the-load-put-back), because new replicas read the history at full speed. | Leave some cores spare. |
| A lane that outgrows workers of one core [is slow for many seconds](spreading-under-load.md#what-is-left) while it spreads to more workers. | Give a cluster of small workers more lanes. |
| When cores are short, a lane's [leader can change a few times](who-leads.md#what-went-wrong), or stay outside the preferred zone. | Leave some cores spare. |
| Under a limit on address space, such as `ulimit -d`, a worker [can die](bugs/a-worker-ran-out-of-address-space.md) although it keeps to its memory. | Limit workers by a cgroup instead. |
| In the Go client, `Post` [blocks its goroutine](limits-of-connectors.md#posting-to-a-rationed-job) while the receiving job is overloaded. | Use `TryPost`, which returns an error instead. |

## Services, files and runners

| Problem | What to do |
|---|---|
| Without an archive, jobs' files [cannot be deleted](files.md#limits), so a researcher's `files_mib` only fills. About four researchers' files can then make other researchers' scripts fail. | Set `archive`. For one researcher, raise `files_mib`. |
| A busy service with `--allow` and no supervisor [is slower](bugs/notes-made-a-sound-service-slow.md) for calls whose writes are scattered over large objects. | Answer calls in a supervised process. |
| A runner [never stops one script for another](runners.md#second-reading). It does not count file descriptors that are being passed between processes. | Start runners in a cgroup, and cancel a script that hogs one. |

## Waiting for devices

| Problem | What to do |
|---|---|
| A request for a long window [can wait for weeks](bugs/a-long-request-starved.md) if bookings at fixed times, however short, leave no gap for it. An outage or an agent's restart can also cost it a gap that it had found. | Ask for any device, or give `at_least`. |
| A short run [can wait for hours](measuring-fairness.md#why-the-tenth-is-missed) although it is first in the queue, if every device that it can use is down or inside a long window. | Ask for any device that meets your `needs`, instead of naming one. |
| A short run [can wait two hours behind a heavy user](measuring-fairness.md#results), if you have lately used over four minutes and your project has used more of its share than theirs. | Ask an operator for a larger share. |
| A cluster that suddenly falls behind [loses the short windows](limits.md#late-news-of-a-short-window) that it has just granted. So does an agent that suddenly hears late of a `movable` window under 250 ms. The time is logged and refunded, though [the benchmark's check](bugs/the-benchmark-misses-a-lost-window.md) may see no cause for it. | Book again, or leave `movable` unset. |
| If a booking's agent falls silent and the queue then stays busy for two minutes, [the rest of the booking is lost](bugs/a-command-that-never-began-was-unknown.md). | Book again. |
| While a drain awaits a command on one device, windows on the agent's others pass unused. That time is refunded. Of two standbys, the loser has called its devices' `check`. | Drain between windows. |
| If a standby dies in its first check, the windows [are revoked only after 40 s](bugs/a-takeover-stalled.md), and not 14. | Wait. |
| After a crash, a vendor that denies the kit's last job by a plain exception [keeps its device down](bugs/a-forgotten-job-blocked-its-device.md) for up to an hour. | Delete the note that the log names. |
| A mitigated run without a layout fails if a device with a coupling map joins while it waits, and gets it. | Name the device. |
| A Qiskit device that reports neither a status nor a result [stays down](limits-of-connectors.md#a-backend-that-never-answers). | Its provider checks the equipment, and restarts the agent. |

## Interrupted commands

| Problem | What to do |
|---|---|
| A command that was cut off by the end of its turn [waits for the same device](bugs/a-cut-command-waits-for-a-busy-device.md), however busy that is, even with `move=True`. | Cancel it, and submit it again. |
| A list that a vendor refuses for its size or its mix of circuits, or accepts and then fails, [fails all its circuits](lists-of-circuits.md) (`test_a_list_that_is_too_large_for_its_vendor_fails_no_circuit`). A program's first list has up to 12 circuits, and can be cut off once. | Pass `together=1`. |
| After an agent's reboot or long outage, a command [fails with `outcome_unknown`](bugs/a-command-that-never-began-was-unknown.md) even if it had not begun. | If it is safe to run twice, use `--retry-unknown` or `retry_unknown=True`. |
| If a vendor's job fails with no results, and was run for a list, even a list of one, the error lacks the reason in `Result.status`. It says only that none of the 0 results is this circuit's. | Send the circuit by itself. |
| A command whose window opens just after its agent has died gets `outcome_unknown` only a minute later. | Wait. |
| A second start of an agent [evicts a holder](bugs/a-second-start-evicted-a-holder-behind-a-cut-link.md) that reaches only a follower, and does not drain it (`TestAHolderThatAFollowerHearsIsNotCalledSilent`). Its command gets `outcome_unknown`. | Mend the link first, or pass `--standby`. |
| A continuation [pays again](bugs/a-continuation-paid-again.md) for the shots of an unfinished command, or an unfinished row of a sweep. | Send several shorter commands or rows. |
| A streamed command that is cut off in a booking [fails](bugs/a-streamed-command-ended-early-on-a-busy-machine.md) if the outcomes of its pieces would have to be added up. | Run it again. |
| If a device leaves out shots and does not number them, a streamed command [fails after it has been cut off twice](bugs/left-out-shots-were-replaced-at-a-turns-end.md). | Take fewer shots, or a longer window. |

## Resuming scripts

[The design of script folders](script-folders.md#limits) has the details of the problems with files.

| Problem | What to do |
|---|---|
| A resume stops if a step's result depends on a variable that differs in each run, such as a `uuid4`. | Get that variable from a step too. |
| On a runner, a step that changes `/tmp` runs again in a resume. | Remove a step's temporary files within that step. |
| A resume copies every large file that it cannot link, such as a colleague's, without a bound. | Resume with `--in-place`. |
| A resume stops before code outside steps appends to a file behind a link, even a log. | Resume with `--in-place`. |
| A resume stops if threads race each other for commands. | Hand out the work through a `queue.Queue` or a pool. |
| A resume stops if the script's folder has over 100,000 files, or if this machine's cache has no copy of it. | Resume in a new folder, or with `--in-place`. |
| The cache keeps only a folder's smallest files, up to 256 MiB. A resume stops if the script uses a larger one that has changed. Without bubblewrap, it stops even if the script does not use that file. | Resume in a new folder, or with `--in-place`. |
| A resumed script fails if it renames its own folder, or if a program that it starts gives a file another group. Without bubblewrap, it stops if it looks at a changed file by its full path. | Resume with `--in-place`. |
| If a script starts a program while anything else reads in its folder, such as a second run, the job warns that its record may lack files. | Ignore that warning. |
| If another program writes in the script's folder, a saved step can run again. | Give the job a folder of its own. |

## Notebooks, packages and Qiskit

| Problem | What to do |
|---|---|
| An index that states no hashes can block a resume by gaining a better wheel of a locked version. | Use an index with hashes. |
| The members of an array [can get different versions](bugs/a-retry-chose-its-packages-anew.md) of a package on different runners, or after a runner's restart. | Pin its version. |
| Before `reprise cluster finalize`, or with an agent of the last release, a Qiskit job's `usage()` and `max_execution_time` [count that agent's silences](bugs/a-drain-used-up-a-jobs-time.md). | Finalize, and upgrade the agent. |
| `reprise.qiskit.runtime` was written from IBM's source code, and has not been tested against IBM's package. It lacks PEC, PEA, the executor, the noise learner, execution spans and boxes. | See [what it supports](../docs/python.md#ibm-runtime-programs). |
| In a booking, a command that reaches `max_execution_time` [runs on in the device](ibm-runtime.md#a-jobs-time). | Take fewer shots. |
