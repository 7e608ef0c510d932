# Open problems that delay or refuse work, and what helps

The README's [known issues](../README.md#known-issues) give these in short. None of them loses acknowledged data: those that can are in [limits](limits.md).
A link leads to the cause, and to what has been tried. [Concepts](../docs/concepts.md#glossary) explains the terms. Many of these problems have a test that is marked as expected to fail, but not all.

## Power cuts and failed machines

| Problem | What to do |
|---|---|
| After a power cut or a stop of all nodes, a lane [waits for an operator](limits.md#a-machine-that-never-returns) if any journal node stays down, [even a spare](limits.md#spares-that-are-down). | Start that node. If its disk is gone, run `reprise cluster lost NAME`. |
| In a large cluster, a lane [also waits](saved-before-serving.md#limits) if one replica and half of the few workers that keep notes on the lane fail just as another replica returns. | Start the failed nodes, or run the command that `reprise cluster` names. |
| A lane of three or five replicas [stops](zones.md#limits) if a zone is lost just as a replica moves within that zone. | Bring back the old or the new replica. |
| If two of a part's workers are cut off together with their lane's leader, both [go back to a checkpoint](fence.md#limits). That takes a cut of over 3 s, or 1 s in a lightly used lane. Messages were delayed by 5 to 12 s. | Keep workers in separate zones. |
| A disk that fills up between one checkpoint and the next may be unable to free space by itself. | [Make room on it](../docs/recovery.md#a-full-disk). |
| On 400 separate machines, messages [took about 200 ms](separate-machines.md) for the seven seconds that a run had left after a leader's death. The cause is unknown. | Nothing is known to help. |

## Recoveries and restores

| Problem | What to do |
|---|---|
| A node that is left over from an abandoned recovery [stops the cluster that it was copied from](lineages.md#second-reading-of-ended-lineages-kept-logs-and-receipts), if it reaches that cluster. | Start the journal nodes with `--accept-loss`. Rehearse with a restore, and never with a recovery. |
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
| An error in one call [ends a service](failed-calls.md) that has no supervisor, if the failing process holds over 1 MiB of data, or holds over 4 KiB and is busy. | Answer calls in a [supervised process](../docs/programs.md#when-a-process-fails). |
| A burst of thousands of small files [delays the archiving](bugs/many-small-files-filled-a-node-and-stopped-the-archive.md) of their lane. | Save fewer, larger files. |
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
| A resume stops if threads race each other for commands. | Hand out the work through a `queue.Queue` or a pool. |
| A resume stops if the script's folder has over 100,000 files, or if this machine's cache has no copy of it. | Resume in a new folder, or with `--in-place`. |
| The cache keeps only a folder's smallest files, up to 256 MiB. A resume stops if the script uses a larger one that has changed. Without bubblewrap, it stops even if the script does not use that file. | Resume in a new folder, or with `--in-place`. |
| A resumed script fails if it renames its own folder, or runs `gzip` on a file that is too large for the cache. | Resume with `--in-place`. |
| If another program writes in the script's folder, a saved step can run again. | Give the job a folder of its own. |
| A file that a resumed script rewrites loses its hard links outside the folder. | Link it again. |

## Notebooks, packages and Qiskit

| Problem | What to do |
|---|---|
| The members of an array [can get different versions](bugs/a-retry-chose-its-packages-anew.md) of a package on different runners, or after a runner's restart. | Pin its version. |
| Before `reprise cluster finalize`, or with an agent of the last release, a Qiskit job's `usage()` and `max_execution_time` [count that agent's silences](bugs/a-drain-used-up-a-jobs-time.md). | Finalize, and upgrade the agent. |
| `reprise.qiskit.runtime` was written from IBM's source code, and has not been tested against IBM's package. It lacks PEC, PEA, the executor, the noise learner, execution spans and boxes. | See [what it supports](../docs/python.md#ibm-runtime-programs). |
| In a booking, a command that reaches `max_execution_time` [runs on in the device](ibm-runtime.md#a-jobs-time). | Take fewer shots. |
