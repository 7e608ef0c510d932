# Open bugs, and what helps

The README's [known issues](../README.md#known-issues) give these in short. What no fix can end is in [limits](limits.md).
A link leads to the cause, and to what has been tried. [Concepts](../docs/concepts.md#glossary) explains the terms. Each kind has a test that is marked as expected to fail, though not each case has its own.

## Lost data

| Problem | What to do | Marked test |
|---|---|---|
| If all replicas of a lane go down, and the site is lost later, a restore [ends every lane there](limits.md#an-input-on-no-running-replica). A timer that sent to another lane is enough. | Bring a stopped lane back promptly. | `TestAnInputThatIsOnNoRunningReplicaCostsTheOtherLanesNone` |
| For some seconds after a lane's stall has ended, a restore can give up the whole stall, if that was long or a checkpoint fell within it. So can the second restore of a very young cluster. | Nothing is known to help. | |
| A burst of thousands of small files [holds back the archive](bugs/many-small-files-filled-a-node-and-stopped-the-archive.md) of their lane. `reprise cluster` says so after 20 s, but a journal node that is cut off keeps `RepriseArchiveBehind` from firing. | Save fewer, larger files. | `TestOneResearchersBurstOfSmallFilesHoldsBackNoSegment` |
| A restore can keep a schedule whose script was lost with its lane, and say nothing. `replay --archive` misses a deleted tail. | Check recent jobs with `reprise source`. | |
| An `unshare`, a hold or a revocation succeeds before the archive has word of it, so [a recovery or restore can undo it](bugs/a-recovery-undid-an-unshare-or-a-hold.md). | Repeat recent changes afterwards. | `TestAnUnshareIsNotConfirmedBeforeItsNoticeIsArchived` |
| During an upgrade from 794c98bf, `cluster remove` gives up the files of a node that died just after its lane grew from one replica. | Finalize before you grow a lane. | `TestDuringAnUpgradeARemovalWaitsForTheFilesOfALaneThatHasGrown` |
| On one machine, history [goes into the folder beneath](limits.md#an-archive-beneath-a-missing-mount) an archive's disk that is mounted by hand, if that is missing at first use. | List the mount in `/etc/fstab`. | |
| The old cluster's horizon deletes the history of one that was restored with `--no-copy`. A bucket whose versioning is suspended keeps deleted history. | Let the restore copy. Check the bucket. | |
| A copy of the founding `client.json` that only the libraries have used [keeps its right to found](limits.md#a-copy-of-the-right-to-found). The advice to run `cluster lost` can name a node that is still booting. | Keep no copy. Name only a machine whose disk is gone. | |
| A resumed script [can add lines twice](calls-with-other-effects.md) to a file outside its folders, and only warns. So it can to a linked file that it reads, or that its steps add to. | Write inside those folders, or use `reprise.save`. | `test_nor_to_a_file_in_another_folder` |
| In a resume, compiled code [can change a file](publishing.md) beyond the folder's smallest 256 MiB at once, with no version kept. A first start that is cut off on another machine writes on until its next request. A runner keeps only the files of a script's last start. | Keep a copy of large files. | `TestALargeFileThatCompiledCodeChangesKeepsItsFirstVersion` |
| Results that a device has returned are lost if it then goes down, or is killed, before they are passed on, or if it returns them just after a stop's 3 s. Sessions run those circuits again. | Nothing is known to help. | `TestResultsThatWereReturnedGoBeforeAnOutage` |
| A backend that runs part of a list and then raises gets that part again. A list that a vendor accepts and then fails as a whole fails all its circuits. | Pass `together=1`. | `test_a_circuit_that_ran_before_the_backend_objected_to_the_next_does_not_come_again` |

## Wrong answers

| Problem | What to do | Marked test |
|---|---|---|
| A vendor's job that outlives a crash is not cancelled by a standby on another machine, or if the backend cannot find a job by its id. | Set `stops_within`. | `test_so_does_one_that_was_left_on_another_machine` |
| In a booking, commands that were sent ahead [still run](lists-of-circuits.md) after their batch is cancelled. An outcome does not show settings that [changed and changed back](bugs/an-outcome-lacks-later-settings.md). | Release the booking. Stream the shots. | |
| A command [runs twice](bugs/a-command-that-never-began-was-unknown.md) if someone overwrites its agent's file in `/dev/shm` with an older one. A booking that survives a restore [can repeat work](restore-keeps-the-calendar.md#what-remains). | Never restore that file. Have owners check their bookings. | |
| If most journal nodes' clocks are ahead at a start, [they are believed](limits.md#clocks-that-are-ahead-at-a-start), though all other machines' are right. | Check the clocks before a start. | `TestWorkersClocksKeepAStartFromBelievingClocksThatAreAhead` |
| If a power cut sets the clocks back for over 30 s, [windows run late](bugs/windows-ran-late-after-clocks-were-reset.md). | The same | `TestClocksThatAPowerCutHasSetBackLetNoWindowRunLate` |
| A resume can see other state than an unbroken run: a library's settings that a skipped step made, a file that it [removed unread](limits.md#a-removed-file-and-a-missing-one), a step's file in another folder that is gone, files' times in a new folder, or without bubblewrap, a file that another program reads by its full path. | Keep steps free of side effects. Install bubblewrap. | `test_a_skipped_step_leaves_a_librarys_setting_as_it_did` |
| A resume that rotates checkouts leaves a `.git` under its old name. | Resume with `--in-place`. | |
| A record [lacks a file](limits.md#who-read-a-file) that another program or compiled code has read, and nothing says so. | Pass every data file with `--input`. | |
| Device time is charged although it was lost to a drain that was called off, to a command's wait for news, or to the first second of a stall. | Ask an operator for more quota. | `TestTimeThatADeviceIdlesForADrainWhichIsCalledOffIsReported` |
| A dependent with over 1 MiB of results cannot be continued. A continued script is late for a booking at a stated time. A corrected one stops if the old one caught an error from a session's block. | Submit it as a new job. | `TestADependentOfLargeResultsIsContinued` |
| A search finds a script's plain argument `10` only as a number, and finds an heir of over 256 faults by any fault. A rerun omits what steps emitted. `--at-line` misses spawned workers. `why --name session` finds a session's own log. `logs` of an array is empty. `reprise cluster` has no problem for some idle devices. | | |
| In very rare cases, damage in [a checkpoint of the first three releases](limits.md#a-checkpoint-of-the-first-three-releases) goes unnoticed, [an id names two jobs](limits.md#one-id-in-two-restores), or a call [gets another job's reply](bugs/a-call-got-another-jobs-reply.md). | Replay the grid while the old history is kept. | |

## Security

| Problem | What to do | Marked test |
|---|---|---|
| After someone leaves, their jobs and schedules [go on charging their project](limits.md#a-leaver-who-never-calls-again). | Run `reprise token revoke --user NAME`. | `TestTheScheduleOfSomeoneWhoHasLeftStops` |
| A late copy of `Share`, `RevokeToken` for a user, or `ChangeTopology` undoes a later change. | Share with `AmendJob` and its `revision`. | `TestALateCopyOfAShareUndoesNoUnshare` |
| A removed node can [join again](joining.md) with a valid token, and its disk can [yield the cluster's keys](credentials.md). Clients never hear that a journal node's key is revoked. A crash loses ten minutes of the summary of reads. | Revoke the token, and replace the keys. | |
| A job's readers get [every file that it wrote](kept-files.md) on a runner. Logs from before semantics 7 have hashes of the other files in a script's folder. | Write secrets in `/tmp`. | |
| A crafted request, manifest or list of files decodes to fifty times its size, and can kill a journal node. Millions of printed lines swell a runner. A rerun of another's script has no limits. | Revoke that researcher's tokens. | `TestNoInputDecodesToManyTimesItsSize` |
| An error in one call [ends a service](failed-calls.md) that has no supervisor, if the process is busy and holds over 4 KiB, or fails in a later step. | Answer calls in a [supervised process](../docs/programs.md#when-a-process-fails). | `TestAFailedCallEndsNoServiceThatIsBusy` |

The rest only delay or refuse work.

## Power cuts and failed machines

| Problem | What to do |
|---|---|
| After a power cut or a stop of all nodes, a lane [waits for an operator](limits.md#a-machine-that-never-returns) if any journal node stays down, [even a spare](limits.md#spares-that-are-down). | Start that node. If its disk is gone, run `reprise cluster lost NAME`. |
| In a large cluster, a lane [also waits](saved-before-serving.md#limits) if one replica and half of the few workers that keep notes on the lane fail just as another replica returns. | Start the failed nodes, or run the command that `reprise cluster` names. |
| A lane of three or five replicas [stops](zones.md#limits) if a zone is lost just as a replica moves within that zone. | Bring back the old or the new replica. |
| If two of a part's workers are cut off together with their lane's leader, both [go back to a checkpoint](fence.md#limits). That takes a cut of over 3 s, or 1 s in a lightly used lane. Messages were delayed by 5 to 12 s. | Keep workers in separate zones. |
| While one lane is down, jobs in other lanes stop once they have sent 64 MiB to each other, or if they wait for memory that one of its jobs holds. While they send to each other, the archive grows with the square of the time. | Bring the lane back. |
| A disk that fills up between one checkpoint and the next may be unable to free space by itself. | [Make room on it](../docs/recovery.md#a-full-disk). |
| On 400 separate machines, messages [took about 200 ms](separate-machines.md) for the seven seconds that a run had left after a leader's death. The cause is unknown. | Nothing is known to help. |

## Recoveries and restores

| Problem | What to do |
|---|---|
| A node that is left over from an abandoned recovery [stops the cluster that it was copied from](lineages.md#second-reading-of-ended-lineages-kept-logs-and-receipts), if it reaches that cluster. | Start the journal nodes with `--accept-loss`. Rehearse with a restore, and never with a recovery. |
| After `cluster replace` of a founding journal node, a restore with the cluster's own folder is refused. | Restore into a folder from `reprise init`. |
| After a recovery that had neither the archive nor a node's list of past jobs, [lists of jobs fail](limits.md#lists-without-an-archive-or-a-catalog). | Bring the archive back. |
| A recovery cannot be repeated from the old folders once [deleting old history](horizon.md#limits) has removed their last copy of the list of past jobs. | Delete no history until you are content with a recovery. |
| A restored cluster copies the old archive. If that archive is [wholly gone](bugs/a-copy-never-ended-once-the-old-archive-had-lost-an-object.md) before then, or its horizon passes the restore, the copying never ends. | Keep the old archive until the copying has ended. |
| After a restore, a script's commands in the queue [wait](bugs/a-plain-confirmation-cost-a-script-its-booking.md), even if it would rather go on to its booking. | Run `reprise confirm JOB --allow-repeats`. |

## Older releases

| Problem | What to do |
|---|---|
| After `reprise cluster finalize`, a runner, an idle worker or a spare journal node of the old release gets no work, but [does not exit](one-protocol.md#nodes-that-are-down). | Upgrade it. `reprise cluster` names it. |
| During an upgrade, an agent can cause a node of the old release to [become a lane's leader](limits-of-connectors.md#an-agent-that-lies-about-its-links). | Upgrade the remaining journal nodes. |
| After a recovery, a client from the first three releases may keep getting `data_loss`. | Open a new client. |

## Overload and memory

| Problem | What to do |
|---|---|
| Several nearly full services, each with a quarter of `node_memory_mib`, [can take a worker past its memory](bugs/flooded-parts-overfill-a-worker.md) if all are flooded with calls. A tenth too much was seen. | Keep their `memory_mib` under a twelfth of `node_memory_mib`. |
| Jobs that send each other more than the cluster can carry [fall ever further behind](bugs/a-flood-outran-a-lanes-return.md). Meanwhile no new epoch is verified. | Cancel those jobs, or add cores. |
| Overload that comes from devices' results or from calls [eases slowly, or not at all](shedding-overload.md#limits), because booked windows are kept. A flood of messages is also accepted in full for its first 1.5 s. | Cancel the jobs, or add cores. |
| On a machine that is short of cores, a hostile job can [delay other jobs' messages](bugs/a-hostile-job-stalls-routes-on-busy-cores.md) by half a second, where 200 ms is promised. | Leave some cores spare. |
| Among many researchers who each submit one job at a time, one who has several waiting can get no turn. A refusal can take 2 s, and one busy lane can refuse her messages to all. | Wait for each answer before the next request. |
| Thousands of single `Submit` calls on one HTTP/2 connection can hold up its messages and cancellations for seconds. | Use a second connection. |
| A `hold` of a job that rests on over 1,000 others gives up halfway. A late retry of messages to thousands of ended jobs is never acknowledged. Cancelling 100,000 windows takes a minute in a quiet cluster. | Repeat the hold. Send smaller requests. |
| A Go session that has written to hundreds of thousands of jobs stalls or ends after a gap in its replies. | Open a new session now and then. |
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
| A runner [never stops one script for another](runners.md#second-reading). It does not count a script's System V memory, or file descriptors that are being passed between processes. | Start runners in a cgroup, and cancel a script that hogs one. |

## Waiting for devices

| Problem | What to do |
|---|---|
| A request for a long window [can wait for weeks](bugs/a-long-request-starved.md) if bookings at fixed times, however short, leave no gap for it. An outage or an agent's restart can also cost it a gap that it had found. | Ask for any device, or give `at_least`. |
| A short run [can wait for hours](measuring-fairness.md#why-the-tenth-is-missed) although it is first in the queue, if every device that it can use is down or inside a long window. | Ask for any device that meets your `needs`, instead of naming one. |
| A short run [can wait two hours behind a heavy user](measuring-fairness.md#results), if you have lately used over four minutes and your project has used more of its share than theirs. | Ask an operator for a larger share. |
| A cluster that suddenly falls behind [loses the short windows](limits.md#late-news-of-a-short-window) that it has just granted. So does an agent that suddenly hears late of a `movable` window under 250 ms. The time is logged and refunded, though [the benchmark's check](bugs/the-benchmark-misses-a-lost-window.md) may see no cause for it. | Book again, or leave `movable` unset. |
| If a booking's agent falls silent and the queue then stays busy for two minutes, [the rest of the booking is lost](bugs/a-command-that-never-began-was-unknown.md). | Book again. |
| While a drain awaits a command on one device, windows on the agent's others pass unused. After `cluster resume`, waiting windows are revoked if the first check takes over 14 s. | Drain between windows. |
| A standby that cannot reach lane 0's leader does not take over. An agent that cannot reach a data lane's leader may get no commands. Of two standbys, the loser has called its devices' `check`. | Mend the link. |
| After a crash, a vendor that denies the kit's last job in unusual words can block its device. | Remove the kit's note under `~/.local/state/reprise`. |
| A mitigated run without a layout fails if a device with a coupling map joins while it waits, and gets it. | Name the device. |
| A Qiskit device that reports neither a status nor a result [stays down](limits-of-connectors.md#a-backend-that-never-answers). | Its provider checks the equipment, and restarts the agent. |

## Interrupted commands

| Problem | What to do |
|---|---|
| A command that was cut off by the end of its turn [waits for the same device](bugs/a-cut-command-waits-for-a-busy-device.md), however busy that is, even with `move=True`. | Cancel it, and submit it again. |
| After an agent's reboot or long outage, a command [fails with `outcome_unknown`](bugs/a-command-that-never-began-was-unknown.md) even if it had not begun. | If it is safe to run twice, use `--retry-unknown` or `retry_unknown=True`. |
| A command whose window opens just after its agent has died gets `outcome_unknown` only a minute later. | Wait. |
| A continuation [pays again](bugs/a-continuation-paid-again.md) for the shots of an unfinished command, or an unfinished row of a sweep. | Send several shorter commands or rows. |
| A streamed command that is cut off in a booking [fails](bugs/a-streamed-command-ended-early-on-a-busy-machine.md) if the outcomes of its pieces would have to be added up. | Run it again. |
| If a device leaves out shots and does not number them, a streamed command [fails after it has been cut off twice](bugs/left-out-shots-were-replaced-at-a-turns-end.md). | Take fewer shots, or a longer window. |

## Resuming scripts

[The design of script folders](script-folders.md#limits) has the details of the problems with files.

| Problem | What to do |
|---|---|
| A resume stops if a step's result depends on a variable that differs in each run, such as a `uuid4`. | Get that variable from a step too. |
| On a runner, a step that changes `/tmp` runs again in a resume. If it also writes files with random names in its folder, it can lose its saved result. | Remove a step's temporary files within that step. |
| A resume copies every large file that it cannot link, such as a colleague's, without a bound. | Resume with `--in-place`. |
| A resume exits with 1 over a file that only another program appends to, if a later job has run in the folder. Nothing is lost. | Give the job a folder of its own. |
| A resume stops before code outside steps appends to a log behind a link. | Resume with `--in-place`. |
| A connection to an input database is of a subclass of `sqlite3.Connection`. With a factory of the script's own, a `backup` into that database interrupts the job once. | Test with `isinstance`. Resume the job. |
| A resume stops if threads race each other for commands. | Hand out the work through a `queue.Queue` or a pool. |
| A resume stops if the script's folder has over 100,000 files, or if this machine's cache has no copy of it. | Resume in a new folder, or with `--in-place`. |
| The cache keeps only a folder's smallest files, up to 256 MiB. A resume stops if the script uses a larger one that has changed. Without bubblewrap, it stops even if the script does not use that file. | Resume in a new folder, or with `--in-place`. |
| A resumed script fails if it renames its own folder, or if a program that it starts gives a file another group. Without bubblewrap, it stops if it looks at a changed file by its full path. | Resume with `--in-place`. |
| If another program writes in the script's folder, a saved step can run again. | Give the job a folder of its own. |

## Notebooks, packages and Qiskit

| Problem | What to do |
|---|---|
| An index that states no hashes can block a resume by gaining a better wheel of a locked version. | Use an index with hashes. |
| The members of an array [can get different versions](bugs/a-retry-chose-its-packages-anew.md) of a package on different runners, or after a runner's restart. | Pin its version. |
| Before `reprise cluster finalize`, or with an agent of the last release, a Qiskit job's `usage()` and `max_execution_time` [count that agent's silences](bugs/a-drain-used-up-a-jobs-time.md). | Finalize, and upgrade the agent. |
| `reprise.qiskit.runtime` was written from IBM's source code, and has not been tested against IBM's package. It lacks PEC, PEA, the executor, the noise learner, execution spans and boxes. | See [what it supports](../docs/python.md#ibm-runtime-programs). |
| In a booking, a command that reaches `max_execution_time` [runs on in the device](ibm-runtime.md#a-jobs-time). | Take fewer shots. |
