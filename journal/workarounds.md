# Open bugs, and what helps

The README's [known issues](../README.md#known-issues) give these in short. What no fix can end is in [limits](limits.md).
A link leads to the cause, and to what has been tried. [Concepts](../docs/concepts.md#glossary) explains the terms. A marked test is one that is expected to fail.

## Lost data

| Problem | What to do | Marked test |
|---|---|---|
| If all replicas of a lane go down, and the site is lost later, a restore [ends every lane there](limits.md#an-input-on-no-running-replica). A timer that sent to another lane is enough. | Bring a stopped lane back promptly. | `TestAnInputThatIsOnNoRunningReplicaCostsTheOtherLanesNone` |
| In the first 10 s of a lane's stall, a restore [can lose up to 11 s](stalled-lanes.md#tests), mostly beside a distant store. | Use a nearer store. | `TestARestoreEarlyInAStallKeepsWhatTheStalledLanesTailHas` |
| A cluster that was restored with a long stall in it [has no backup of its own inputs](bugs/a-restore-ended-where-a-stall-did.md) until it has archived that stall again. The second restore of a very young cluster may give up a stall without a warning. By the code, inputs that data lanes take while lane 0 has no majority are not restored. | Wait until `reprise cluster` has no problem with the archive. | |
| A large file [can hold back the archive](bugs/a-large-file-held-back-a-lane.md) of its lane if its holder restarts, or got it from another holder. `reprise cluster` says so after 20 s. | Give the store more bandwidth. | `TestALargeFileHoldsBackNoSegmentAfterItsHoldersRestart` |
| A bucket that takes over about 0.55 s for each request [falls ever further behind](bugs/a-slow-bucket-fell-behind.md). At 0.5 s, one restore lost 21 s. | Use a nearer one. | `TestAStoreThatTakesASecondForEachRequestKeepsUp` |
| Files that were only on a lane which lost every replica [are lost](bugs/a-restore-was-silent-about-a-dead-lanes-files.md), and the restore names their jobs. `replay --archive` only warns if a restore would need `--partial` because a lane is behind, or a deleted tail has an earlier one left. It misses a file of an earlier release whose claim is lost too. | Read its warnings, and rehearse with a restore. | |
| While the archive is down, some changes [report success](bugs/an-unshare-did-not-say-that-it-was-unarchived.md) although a recovery or restore would undo them: removing a node, revoking its key, freeing a user's name, a script's own hold, and any by a client of the last release. | Repeat recent changes afterwards. | |
| On one machine, history [goes into the folder beneath](limits.md#an-archive-beneath-a-missing-mount) an archive's disk that is mounted by hand, if that is missing at first use. | List the mount in `/etc/fstab`. | `TestNoArchiveBeginsBeneathAMountThatIsMadeByHand` |
| Before `cluster finalize`, the old cluster's horizon [deletes the history](bugs/a-restore-without-a-copy-lost-its-history.md) of one that was restored with `--no-copy`. | Let the restore copy. | |
| A copy of the founding `client.json` that only the libraries have used [keeps its right to found](limits.md#a-copy-of-the-right-to-found). The advice to run `cluster lost` can name a node that is still booting. | Keep no copy. Name only a machine whose disk is gone. | `TestACopyOfTheRightFoundsNothingWhereNoTraceIsLeft` |
| A resumed script [can add lines twice](lines-in-other-folders.md#limits) to a file outside its folders. It warns, but not if steps or another program add to the file, or the cache is gone. If the script begins such a file anew, it [lacks the lines of skipped steps](bugs/a-resume-wiped-out-its-skipped-steps-rows.md), with no warning. | Write inside those folders, or use `reprise.save`. | `test_nor_to_a_file_in_another_folder`, `test_a_table_that_the_script_begins_anew_gets_the_rows_of_its_saved_steps` |
| A continuation of a script [adds again](bugs/a-continuation-doubled-rows-in-silence.md) the lines that the first job added to a file, and only warns. | Move the file away first. | `test_a_continuation_adds_no_row_twice` |
| In a resume, compiled code [can change a large file](publishing.md) at once, with no version kept, if it lies beyond the folder's smallest 256 MiB. A program that removes a repository again removes whatever is there by then. A paused first start on a machine with another cache writes on until its next request. A runner keeps only the files of a script's last start. | Keep a copy of large files. | `TestALargeFileThatCompiledCodeChangesKeepsItsFirstVersion` |
| Results that a device returns after a stop's 3 s [are lost](bugs/an-outage-overtook-returned-results.md). So are those of a failed device, if another window of that outage is about to end. | Drain the agent first. | `TestReturnedResultsGoBeforeAnOutageThoughAnotherWindowEnds` |
| When a provider's process dies, results that it had not yet passed to its agent, or that take over 14 s to save, [are lost](bugs/a-dead-providers-agent-let-a-command-run-twice.md). Their commands get `outcome_unknown`. | A smaller `together` loses fewer. If they are safe to run twice, use `retry_unknown=True`. | |

## Wrong answers

| Problem | What to do | Marked test |
|---|---|---|
| A vendor's job that outlives a crash is not cancelled by a standby on another machine, or if the backend cannot find a job by its id. Nor is it if it began over an hour ago, and its vendor cannot be asked. | Set `stops_within`. | `test_so_does_one_that_was_left_on_another_machine` |
| Before `cluster finalize`, or with an agent of the last release, a booking's commands that were sent ahead [still run](bugs/cancelled-commands-ran.md) after their batch is cancelled. They [run out of order](lists-of-circuits.md) after a full mailbox. No outcome shows settings that [change and change back](bugs/an-outcome-lacks-later-settings.md) between two checks of the device. | Release the booking. Stream the shots. | |
| A command [runs twice](bugs/a-command-that-never-began-was-unknown.md) if someone overwrites its agent's file in `/dev/shm` with an older one. A booking that survives a restore [can repeat work](restore-keeps-the-calendar.md#what-remains). | Never restore that file. Have owners check their bookings. | `TestATraceThatIsOverwrittenWithAnOlderOneIsNotBelieved` |
| If most journal nodes' clocks are ahead, [they are believed](bugs/a-start-believed-clocks-against-the-workers.md) at a founding, and at a start that hears under two workers' machines. | Check the clocks before a start. | `TestAFoundingBelievesNoClocksThatEveryWorkerContradicts` |
| If a power cut sets the clocks back by between 30 s and 30 days, [windows run late](bugs/windows-ran-late-after-clocks-were-reset.md). | The same | `TestClocksThatAreSetBackByAWeekLetNoWindowRunLate` |
| A resume can see other state than an unbroken run: a library's settings that a skipped step made, without the cache, a file that it [removed unread](limits.md#a-removed-file-and-a-missing-one), a step's file in another folder that is gone, files' times in a new folder, scratch files on a runner that do not match a step's saved result, or without bubblewrap, a file whose full path another program knows by itself. | Keep steps free of side effects. Install bubblewrap. | `test_a_skipped_step_leaves_a_librarys_setting_as_it_did`, `test_a_resume_has_a_steps_file_that_is_gone_from_another_folder` |
| A resume that moves a checkout out of its folder leaves the `.git` behind. A large file that it appends to and then removes stays. | Resume with `--in-place`. | `TestARepositoryThatLeavesTheFolderGoesWithItsCheckout` |
| A resume in a moved folder [lacks a file that the job removed unread](bugs/a-renamed-folder-lacked-what-the-job-had-removed.md), with no warning, if it was too large for the cache. | Put the file back before you resume. | `test_such_a_folder_lacks_no_file_in_silence_that_was_too_large_for_the_cache` |
| On a runner, a resume [lacks what a skipped step wrote](bugs/a-step-that-changed-tmp-was-computed-again.md) through a memory map of a file that was already in `/tmp`, with no warning. | Have the step return that data. | `test_so_does_one_that_writes_through_a_memory_map` |
| A record [lacks a file](limits.md#who-read-a-file) that another program or compiled code has read. Nothing says so if it lies outside the script's folders, or on macOS. | Pass every data file with `--input`. | `test_so_is_one_in_another_folder` |
| Up to a second of a stall [is charged](bugs/a-stall-inside-a-window-is-charged.md). Refunded time [still counts as use](bugs/time-lost-to-a-drain-was-charged.md) in the queue, unless it was a wait for an agent's successor. | Ask an operator for more quota. | `TestAStallOfUnderASecondInsideAWindowIsTold` |
| A change to a study that is refused or stale [may stand in part](bugs/a-rival-split-a-change-to-a-study.md), if two other changes met it, or one did while its node was paused. A repeated submission with `hold` holds again a source that has been released since. | Ask again, as the clients do. Release the source again. | `TestARepeatedSubmissionLeavesAReleasedSourceAlone` |
| A long Go session [can miss a service's replies](bugs/a-long-session-could-not-get-over-a-gap.md) after a gap, if the history of all its jobs that called that service has expired. | Open a new session. | |
| A continuation gets borrowed outcomes at once, so its processes can meet in another order. That of a corrected script stops borrowing where the old one caught an error from a session's block, and [measures the rest again](bugs/a-mended-exception-shifted-a-scripts-requests.md), though its rerun matches. | Submit it as a new job. | `TestAContinuationsProcessesMeetInTheJobsOrder` |
| A search finds an heir of over 256 faults by any fault. A place in the queue counts requests that wait for quota. A restored job can read both held and expired. `reprise cluster` has no problem for some idle devices. | | `TestAnHeirOfManyFaultsIsFoundByNoOther`, `TestAPlaceInTheQueueCountsNoRequestThatWaitsForQuota` |
| In very rare cases, damage in [a checkpoint of the first three releases](limits.md#a-checkpoint-of-the-first-three-releases) goes unnoticed, [an id names two jobs](limits.md#one-id-in-two-restores), or a call [gets another job's reply](bugs/a-call-got-another-jobs-reply.md). | Replay the grid while the old history is kept. | `TestTwoJobsMessagesNeverShareAnAddress` |

## Security

| Problem | What to do | Marked test |
|---|---|---|
| After someone leaves, their schedules [charge their project](limits.md#a-leaver-who-never-calls-again) for 30 days, and their other jobs to their ends. | Run `reprise token revoke --user NAME`. | `TestALeaversScheduleStopsWithinAWeek` |
| `token revoke --user` succeeds without reaching the archive if that person's tokens were revoked before, and by the code, if they have none. A restore then starts their schedules again. `--free-name` has no notice either. | Repeat it after a restore or a recovery. | `TestAUsersRevocationIsArchivedThoughTheirTokenWasRevokedBefore` |
| A `Share`, a `RevokeToken` for a user or a `ChangeTopology` that names no version can undo a later one, if the network holds it up. Before `cluster finalize`, so can [any drain or resume of an agent](bugs/a-late-drain-undid-a-resume.md). | [Name the version](../docs/api.md#errors-and-retries), as the clients do. | |
| A removed node's disk can [yield the cluster's keys](credentials.md), and it can [join again](joining.md) by a token that it did not join with, or any from before `cluster finalize`. Clients never hear that a journal node's key is revoked. Only a person's last logout ends a refresh token. A bucket whose versioning is suspended keeps deleted history unannounced, unless the nodes may ask it. | Revoke the token, and replace the keys. Grant `s3:GetBucketVersioning`. | `TestAMachineThatJoinedBeforeTheSwitchStaysOutOnceItIsRemoved` |
| A job's readers get [every file that its steps wrote](kept-files.md#who-may-read-them) in its folders, and see the names and hashes of the others that it left on a runner. Logs from before semantics 7 have hashes of the other files in a script's folder. | Write secrets in `/tmp`. | `test_nor_are_the_names_of_those_files` |
| A rerun of another's script can fill the disk that has the temporary folder. | Give it a `TMPDIR` on a disk of its own. | |
| An error in one call [ends a service](failed-calls.md) that has no supervisor, if it comes in a later step, or in a busy process after very many changes, or after it has replaced values of over a quarter of its memory limit. | Answer calls in a [supervised process](../docs/programs.md#when-a-process-fails). | `TestACallThatFailsInALaterStepEndsNoService`, `TestACallThatFailsAfterReplacingALargeTableEndsNoService` |

The rest only delay or refuse work.

## Power cuts and failed machines

| Problem | What to do |
|---|---|
| After a power cut or a stop of all nodes, a lane [waits for an operator](limits.md#a-machine-that-never-returns) if any journal node stays down, [even a spare](limits.md#spares-that-are-down) that died within the last week (`TestAMajorityGoesOnUnaidedAfterACleanStop`). So does a replica that restarts beside a dead one, if no witness ever had room on its disk. | Start that node. If its disk is gone, run `reprise cluster lost NAME`. |
| In a large cluster, a lane [also waits](saved-before-serving.md#limits) if one replica and half of the few workers that keep notes on the lane fail just as another replica returns. | Start the failed nodes, or run the command that `reprise cluster` names. |
| Before `cluster finalize`, a lane of three or five replicas [stops](zones.md#limits) if a zone is lost just as a replica moves within that zone. | Bring back the old or the new replica. |
| If two of a part's workers are cut off together with their lane's leader, both [go back to a checkpoint](fence.md#limits). That takes a cut of over 3 s, or 1 s in a lightly used lane. Messages were delayed by 5 to 12 s. | Keep workers in separate zones. |
| While one lane is down, [some things still grow](long-outages.md#what-still-grows): each replica's memory by 14 MB an hour, and with many short jobs, the archive with the square of the time (`TestABaseDoesNotGrowWithTheJobsThatHaveEndedInAStall`). An owner's arrays and schedules run at most 32 new members. Before `cluster finalize`, jobs in other lanes stop once they have sent each other 64 MiB. | Bring the lane back. |
| A full disk [may not free itself](full-disks.md#limit) if jobs have computed over 64 MiB more state than they were sent since the last lasting checkpoint, if they send each other [over 128 MiB more](bugs/a-refused-crossing-kept-disks-full.md) before the next is stored, or if a long stall let none be stored. | [Make room on it](../docs/recovery.md#a-full-disk). |
| On 400 separate machines, messages [took about 200 ms](separate-machines.md) for the seven seconds that a run had left after a leader's death. The cause is unknown. | Nothing is known to help. |
| A worker that returns runs a part of about 50 MB [from the older checkpoint](catching-up.md#with-much-state), since the early one takes over 5 s to store. | Split the part. |

## Recoveries and restores

| Problem | What to do |
|---|---|
| A node that is left over from an abandoned recovery [stops the cluster that it was copied from](lineages.md#second-reading-of-ended-lineages-kept-logs-and-receipts), if it reaches that cluster. | Start the journal nodes with `--accept-loss`. Rehearse with a restore, and never with a recovery. |
| A restored node can log that a checkpoint is lost, although that lies before the horizon and nothing needs it. | Run `reprise replay --archive`. |
| A founder that restarts just after a lane has left it, while that lane is down, can say that the founding was interrupted. That is not traced. | Bring the lane back. |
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
| Jobs that send each other more than the cluster can carry [run in spurts](brakes.md#limits), and the hashes lag by some seconds. Before `cluster finalize`, they fall ever further behind. Floods that no timer paces, replies and telemetry have no brake. | Cancel those jobs, or add cores. |
| Overload that comes from devices' results or from calls [eases slowly, or not at all](shedding-overload.md#limits), because booked windows are kept. A flood of messages is also accepted in full for its first 0.8 s (`TestASteepFloodIsNotTakenWhole`). | Cancel the jobs, or add cores. |
| On a machine that is short of cores, a hostile job can [delay other jobs' messages](bugs/a-hostile-job-stalls-routes-on-busy-cores.md) by half a second, where 200 ms is promised. | Leave some cores spare. |
| A job whose arguments look like a script's with hundreds of thousands of words is slow to show. A hundred reads of it at once took over a minute. | Revoke that researcher's tokens. |
| A `hold` of a job that rests on over 16,384 others [can be saved in part](bugs/a-hold-of-a-large-study-gave-up-halfway.md) if a leader fails meanwhile. | Repeat the hold. |
| A refusal for a researcher's rate, or for too many open requests, can meet a repeat of messages that were saved. It then says that the outcome is unknown. | Repeat it later, unchanged. |
| After a fault on cores that other work shares, [replies once stayed seconds late](bugs/late-replies-never-caught-up.md). That is not traced. | Leave some cores spare. |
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
| While a drain awaits a command on one device, windows on the agent's others pass unused. That time is refunded. | Drain between windows. |
| Of two standbys, the loser [has called its devices' `check`](bugs/a-hung-standby-shut-out-a-sound-one.md). | Run one standby, or let `check` disturb nothing. |
| After a crash, a vendor that denies the kit's last job by a plain exception [keeps its device down](bugs/a-forgotten-job-blocked-its-device.md) for up to an hour (`test_a_job_that_its_vendor_plainly_denies_keeps_no_device_down`). | Delete the note that the log names. |
| If a provider's process is killed, or gets a second signal, while it is being stopped with a command running, its agent stays for about 3 s. A restart in that time exits, saying that the data folder is in use. | Start it again. |
| A mitigated run without a layout fails if a device with a coupling map joins while it waits, and gets it. | Name the device. |
| A Qiskit device that reports neither a status nor a result [stays down](limits-of-connectors.md#a-backend-that-never-answers). | Its provider checks the equipment, and restarts the agent. |

## Interrupted commands

| Problem | What to do |
|---|---|
| A command that was cut off by the end of its turn [waits for the same device](bugs/a-cut-command-waits-for-a-busy-device.md), however busy that is, even with `move=True`. | Cancel it, and submit it again. |
| A list that a vendor refuses for its size or its mix of circuits, or accepts and then fails, [fails all its circuits](lists-of-circuits.md) (`test_a_list_that_is_too_large_for_its_vendor_fails_no_circuit`). A program's first list has up to 12 circuits, and can be cut off once. | Pass `together=1`. |
| After an agent's reboot or long outage, a command [fails with `outcome_unknown`](bugs/a-command-that-never-began-was-unknown.md) even if it had not begun. | If it is safe to run twice, use `--retry-unknown` or `retry_unknown=True`. |
| After a reboot or a takeover by another machine, a command [can wait a minute](bugs/an-orphaned-window-waited-a-minute.md) for its `outcome_unknown`. | Wait. |
| A circuit that returns in its window's last milliseconds [can be cut off](equipment-check.md#circuits-that-were-completed-twice), and a session then sends it again. | Book a longer window. |
| A continuation [pays again](bugs/a-continuation-paid-again.md) for the shots of an unfinished command, or an unfinished row of a sweep. | Send several shorter commands or rows. |
| A streamed command that is cut off in a booking [fails](bugs/a-streamed-command-ended-early-on-a-busy-machine.md) if the outcomes of its pieces would have to be added up. | Run it again. |
| If a device leaves out shots and does not number them, a streamed command [fails after it has been cut off twice](bugs/left-out-shots-were-replaced-at-a-turns-end.md). | Take fewer shots, or a longer window. |

## Resuming scripts

[The design of script folders](script-folders.md#limits) has the details of the problems with files.

| Problem | What to do |
|---|---|
| A resume stops if a step's result depends on a variable that differs in each run, such as a `uuid4`. | Get that variable from a step too. |
| On a runner, a step that changes `/tmp` [runs again](bugs/a-step-that-changed-tmp-was-computed-again.md) in a resume. | Remove a step's temporary files within that step. |
| A resume [copies a colleague's large files](bugs/a-resume-copied-a-colleagues-data.md) without a bound, if they are inputs, the script starts a program, or there is no bubblewrap. | Resume with `--in-place`. |
| A resume stops before code outside steps appends to a file behind a link, [even a log](bugs/a-log-behind-a-link-stopped-a-resume.md). | Resume with `--in-place`. |
| A resume stops if threads race each other for commands. | Hand out the work through a `queue.Queue` or a pool. |
| A resume stops if the script's folder has over 100,000 files, or if this machine's cache has no copy of it. | Resume in a new folder, or with `--in-place`. |
| The cache keeps only a folder's smallest files, up to 256 MiB. A resume stops if the script uses a larger one that has changed. Without bubblewrap, it stops even if the script does not use that file. | Resume in a new folder, or with `--in-place`. |
| A resumed script fails if it renames its own folder, or if a program that it starts gives a file another group. Without bubblewrap, it stops if it looks at a changed file by its full path. | Resume with `--in-place`. |
| If a script starts a program while an editor or another job's script reads in its folder, the job warns that its record may lack files. | Ignore that warning. |
| If another program writes in the script's folder, a saved step can run again. | Give the job a folder of its own. |
| If another program rewrites a file in the script's folder during a step, and again while a later job runs there, the first job's resume succeeds but exits with 1. It asks you to merge a version that the job never wrote. Nothing is lost. | Delete that copy in `unpublished-*`. Give the job a folder of its own. |

## Notebooks, packages and Qiskit

| Problem | What to do |
|---|---|
| An index that states no hashes can block a resume by gaining a better wheel of a locked version. | Use an index with hashes. |
| The members of an array [can get different versions](bugs/a-retry-chose-its-packages-anew.md) of a package on different runners, or after a runner's restart. | Pin its version. |
| Before `reprise cluster finalize`, or with an agent of the last release, a Qiskit job's `usage()` and `max_execution_time` [count that agent's silences](bugs/a-drain-used-up-a-jobs-time.md). | Finalize, and upgrade the agent. |
| `reprise.qiskit.runtime` was written from IBM's source code, and has not been tested against IBM's package. It lacks PEC, PEA, the executor, the noise learner, execution spans and boxes. | See [what it supports](../docs/python.md#ibm-runtime-programs). |
| In a booking, a command that reaches `max_execution_time` [runs on in the device](ibm-runtime.md#a-jobs-time). | Take fewer shots. |
