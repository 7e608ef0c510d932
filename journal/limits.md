# Limits that no fix can end

This page explains why each limit cannot be removed. The manual states each on the page that it concerns, as [the table below](#the-limits-and-their-tests) shows. Bugs and trade-offs are [among the open problems](workarounds.md).

An independent reading (by a model) found that several proofs here prove less than their limits claimed. Those sections now begin with **An open bug**, and say what would end it. One that begins with **A trade-off** shows only what the opposite choice would cost.

## How to read the proofs

The list of known issues once mixed bugs with limits, so a reader could not tell which would ever go away. We now call something a limit only if we can prove it.
Most of the proofs describe two situations, called *runs*, in which the software sees exactly the same files, clocks and messages, but should do different things.
It must then be wrong in one of them. Each section below states the limit, gives the two runs, and says what the proof leaves open.

The proofs use a few terms that the manual does not need:

| Term | Meaning |
|---|---|
| Founding | The first start of a cluster, which creates its history. The *right to found* is in the `client.json` that `reprise init` writes. |
| Commit | An entry of a lane that a majority of its replicas has saved |
| Voter, learner | A replica that counts toward that majority; one that is still catching up |
| Growth, fork | An increase in a lane's replicas; two groups of nodes that continue one lane differently |
| Witness | A node outside a lane, usually a worker, that remembers facts about the lane, so that old disks can be recognised |
| Absence | A saved note that a replica has fallen silent, which lets the others restart without it |
| Word of a loss | An operator's statement, by `reprise cluster lost`, that a node's disk is gone |
| Catalog | The list of all jobs and faults that there have been |
| Baseline | The copy of a script's folders that `reprise run` takes when a job begins |

## The limits and their tests

| Limit | Stated in | Test |
|---|---|---|
| A copy of a whole cluster | [Concepts](../docs/concepts.md#the-five-promises) | `TestAnOldCopyOfAGrownClustersFounderRefusesAClientAsOld` |
| One copy of a job | [Concepts](../docs/concepts.md#the-five-promises) | `TestNoCommandOfALoneCopyRunsWhileItsLaneIsDown` |
| A copy of the right to found | [Running a cluster](../docs/operations.md#founding) | `TestACopyOfTheRightFoundsNothingWhereNoTraceIsLeft` |
| Folders from before a recovery | [When something breaks](../docs/recovery.md#going-back-to-copies-of-the-folders) | `TestReplacedFoldersStopServingForGoodOnceAnythingShowsTheRecovery` |
| Work that a lost message brought forward | [When something breaks](../docs/recovery.md#jobs-after-a-loss) | None. [The backups are equal](restore-keeps-the-calendar.md#what-remains). |
| A machine that never returns | [When something breaks](../docs/recovery.md#a-dead-disk-or-machine) | `TestAMajorityGoesOnUnaidedAfterAPowerCutTakesAMachine` |
| A false word of a loss | [When something breaks](../docs/recovery.md#a-dead-disk-or-machine) | `TestAFalseWordOfALossCostsEntriesOnlyBesideAStaleDisk` |
| The end of an absence | [Lost machines](lost-machines.md#absences) | `TestAbsentReplicaStandsInAndIsThenWaitedFor`, `TestAnAbsenceThatCannotEndNamesTheCommandThatEndsIt` |
| A growth that nobody saw | [Concepts](../docs/concepts.md#the-five-promises) | `TestGrownLaneIsNotForkedByItsFounders`, without witnesses |
| Two clocks | [When something breaks](../docs/recovery.md#wrong-clocks) | `TestOneClockThatIsAheadIdlesNoDeviceOnTwoMachines` |
| Paused virtual machines | [When something breaks](../docs/recovery.md#wrong-clocks) | `TestOnlyMostOfSeveralClocksPutTheTimeInDoubt` |
| A missed revocation | [Running a cluster](../docs/operations.md#let-people-in) | `TestALoneNodeWithNoArchiveRefusesWhatWasRevokedInItsAbsence` |
| A lone node with sealed keys | [Credentials](credentials.md#what-it-costs-and-what-is-left) | `TestALoneNodeWithSealedKeysGivesItsStatus` |
| A frozen agent | [Connecting devices](../docs/providers.md#crashes-and-upgrades) | `TestADeviceIsLeftAloneThoughItsAgentIsFrozen` |
| A found file and a written one | [Scripts](../docs/scripts.md#resuming) | `test_a_moved_folder_is_not_changed_twice_though_the_job_began_without_a_baseline` demands the note |
| A counter and a checkpoint, under `--in-place` | [Scripts](../docs/scripts.md#resuming) | None. Without the flag both are right: `test_a_resume_gives_what_an_unbroken_run_would` |

The tests of one copy, replaced folders, a false word, an absence and a growth demand the limit. The others demand its opposite, and are marked as expected to fail.

## A copy of a whole cluster

**The limit.** An old image of a cluster serves requests if it cannot reach anything newer.

In one run, a cluster of one machine stops, and starts again later. In the other it stops, is imaged, runs and grows, and the image starts at that same later time, out of reach of any newer node, client or archive.
The first must serve, or one machine could never restart unaided. So the image serves too, and the real cluster lacks what it accepts.

Founding by command does not help: the image is of a founded cluster, and has its lineage. A new lineage at each growth would not either, since the image and its clients would share the old one.
The image cannot know whom to ask, a bound on a stop's length breaks the first run, and a hardware counter is either copied with the image or changed by an ordinary move.

## One copy of a job

**The limit.** A job does nothing visible while only one of its copies runs.

In one run, the only copy that speaks is right. In the other, a flipped bit has made it send the same bytes for a job that should have sent others. Only running the job again tells them apart, and that is a second copy.
So a journal node passes both or neither. Three copies make the wait rarer, since it now takes two failures, but extend it from a lane's outage to every output.

Whoever compares the copies, or hands a command to a device, acts last, and nothing checks its memory afterwards. So journal nodes and agents are trusted.

## A copy of the right to found

**The limit.** A copy of the first `client.json` can found a second, empty cluster if no trace of the first is left.

In one run, an operator copies `client.json` to a new machine, starts empty nodes beside an empty archive, and runs `cluster wait` there. In the other, the original first founds the cluster, and then every node's folder and the archive are lost or unmounted.
The command and the nodes have the same files and messages in both. The first must found, since that is an ordinary set-up. So the second founds too.

To bind the right to the machine that ran `init` breaks the first run, and so does an expiry, since both runs may take equally long. Nodes have no other place that they can be sure to write.

**The proof does not cover three cases.** An agent's folder is not asked, since a provider must not be able to block a founding. An account without a writable home keeps no receipt. And the client libraries never write `client.json`, so a copy that only they have used keeps its right.

## Folders from before a recovery

**The limit.** Copies of the data folders from before a recovery serve requests until they hear of that recovery.

In one run, a cluster stops, and starts again while its archive is down. In the other it stops, is copied, recovers and runs on; then the copies start at that same time, with the archive down and every later node off or cut off.
Nothing that the recovery wrote reaches a running node, so disks, clocks and messages are the same. The first must serve, since an outage of the archive must not stop a restart. So the second confirms inputs in a replaced lineage.

A recovery cannot mark a copy that is offline. To wait for every worker would let a dead one stop a restart, and their folders may be copies too. A lease from the archive runs out in the first run as well.
The proof ends when the archive, a worker or a journal node that knows of the recovery is reached, and [so does the service](bugs/replaced-folders-went-on-serving.md), though the archive is asked only every 5 s. The word of an agent, a runner or a client is not taken, since none may be able to stop a cluster.

The converse holds too. A recovery that was abandoned, and one whose older folders were put back by mistake, leave the same folders and archive. The parent must stop in the second run, so a node of the first stops it as well.

So does a node of a rehearsal. One operator copies the folders and the archive, recovers on the copies, and moves the users there. Another types the same commands as a drill. In each run the old machines then start, and hear from a worker of the copies.
They see the same, and must stop in the first, or two clusters would take the same users' inputs. Only the operator knows which run it is, and says so by choosing a restore, which stops nobody, or a recovery.

**The proof does not cover clients.** A client could bring a journal node's signed word of a recovery, as it does of a growth. It brings none, so it does not expose replaced folders, even an image from before a growth. With that word, a rehearsal's clients would stop the parent too.

## A machine that never returns

**The limit.** After a power cut, a lane of three or five replicas waits for an operator if one of its machines stays down.

Of N replicas, a commit has W. If u are unheard and s have old disks, every commit has a heard, sound holder exactly if u + s < W. After a stop of all, no disk can show that it is current, so s is the whole minority that the fault model allows.
With one machine unheard, three replicas give 1 + 1 < 2 and five give 1 + 2 < 3, which are false. In one run the machine is dead and the disks are current. In the other it is only slow, and shared a commit with replicas whose disks were put back.
Going on is right in the first and loses an input in the second. A witness would have to save each commit before it is acknowledged, which makes it a replica. So the operator says which run it is.

**The proof covers odd numbers only.** Four or six replicas satisfy the inequality with one unheard, and [go on unaided](even-lanes.md).
A machine whose [absence](lost-machines.md#absences) was saved holds up nobody, unless its witnesses stop too.

## A false word of a loss

**The limit.** If `reprise cluster lost` names a live node while another has an old disk, acknowledged inputs can be lost.

`cluster lost` exists to tell the two runs above apart, since no node can. If it is given in the second, the nodes have the disks, messages and command of the first, where they must go on.
They refuse it only where the runs differ: some replica hears the node, even through another, or a witness saw a commit that their logs lack. That bounds the loss only if a worker that is a witness heard the leader to the end, and is among [the half that the lane waits for](saved-before-serving.md#the-rule).
The bound is then about a second for every ten witnesses, and 5 s more if that worker has restarted. Otherwise there is none: journal nodes are told only of new terms and members.

## The end of an absence

**A trade-off.** After a power cut, a lane waits even for a replica that it already knew to be silent.

Let A be absent, and let the lane go on with A and B once some set S of other nodes has saved the end, while C is silent. In one run that happens, A falls silent, and B and all of S are put back to copies from before.
In the other, A has been dead all along, and B and S merely restart. C and every other node see the same, if they were cut off meanwhile. If the second run serves, the first loses what A and B committed.

**This proves a trade-off.** No rule has all three of these: B and the witnesses restart unaided beside a dead A; A stands in for a failed C; and B and any witnesses may go back together.
[We give up the first](saved-before-serving.md), since there a majority has been down. B alone restarts unaided, as witnesses that have run on have forgotten nothing.

With three machines and no others, only B's own can hold a part of S, since C's has failed and A's falls silent with A. So B's machine cannot reboot unaided beside a dead A. No absence opens there, and A always stands in.

## A growth that nobody saw

**The limit.** Old disks from before a lane gained replicas can start a second history, if no reachable node knows of the new replicas.

In one run, three replicas and the workers restart after a power cut. In the other, one replica and the workers go down, and are removed. The lane grows to five, the other two disks are put back, and the same nodes start, out of reach of all others.
If no file of theirs names the newcomers, the runs are the same. The first must serve, so the second forks, though only two of its five replicas have old disks.

**The proof covers no case in which a newcomer is named.** The lane then waits, as below.

## Spares that are down

**An open bug.** After a power cut, a lane waits even for a spare journal node that stays down. This is a trade-off. The cluster removes a spare by itself only once that has been dead for a week.

Three replicas and three workers run beside a spare, drained or not. In one run all stop, and all but the spare start again. In the other, only replica 3 and the workers stop then, while replicas 1 and 2 are copied.
The lane grows to five, onto the spare and a new node. After a power cut the copies start, with replica 3 and the workers. The same nodes have the same disks in both runs, so the first waits or the second forks.

No condition on growth helps, since that must be possible without dead machines. **This proves a trade-off.** We wait, as one command ends that and nothing mends a fork.
For the same reason, an even lane that loses a replica in a power cut waits if a learner is silent too. That may have become a fifth voter, beside which two disks may be old.

## Clocks that are ahead at a start

**The limit.** A starting cluster believes its clocks if all of them are ahead. [Workers can veto that](bugs/a-start-believed-clocks-against-the-workers.md), but not at the founding.

In one run, a cluster is founded, or starts after a stop, at the time that all its clocks show. In the other that happens earlier, and all clocks are ahead by the difference. Nothing but a clock tells the time across a reboot, so both get the same dates.

**The proof needs every clock to be wrong, but a majority of lane 0's is enough.** That is so if under two workers' machines are heard in time, and at a founding, which does not compare the operator's clock.
Up to what length of a stop the clocks are believed is a choice. So is the 1% at which logical time then comes back: it cannot go back, and every timer and window stretches by as much as it slows.

Windows end by those dates too, but [no wait for a lost agent's equipment](bugs/a-device-at-work-counted-as-idle.md) does.

## Two clocks

**The limit.** If only two machines start and their clocks disagree, devices stay idle.

A bare majority of journal nodes starts on two machines, no other machine is up, and both clocks are past the last epoch. In one run the stop was long, and the earlier clock is behind. In the other it was brief, and the later clock is ahead.
Going by the earlier clock runs windows late in the first, and going by the later skips them for good in the second. So devices wait.

## Paused virtual machines

**The limit.** If all machines are paused together, windows run late until their clocks are set.

Until some clock is set, a pause that every machine has missed leaves all clocks and messages as if there had been none, so devices run, and run late. Once most clocks are set, devices wait.
A cluster on one machine has one clock, so there the setting looks like one wrong clock, which must do no harm. Its windows run late until logical time jumps.

## A missed revocation

**The limit.** A journal node that has not heard of a revocation still accepts that credential for a few purposes.

While nothing that knows of a revocation reaches a journal node, its disk and its inputs are as if there had been none. A valid operator is promised the status at a node without a majority, and a valid journal node must be able to catch up from it.
So the revoked ones get the same. If a majority has missed it, the same holds for `cluster lost`. Having `revoke` wait for every node would let a dead node hold it up, and would not help one that is back on an old disk.
Lineages change nothing, since a node of the same lineage is the one that is asked.

## An archive beneath a missing mount

**An open bug.** A cluster on one machine may archive into a mount point whose disk is not mounted. The operator could say that an archive on the data's own file system is meant, and nodes could refuse it otherwise.

In one run, a cluster on one machine is founded with an empty folder as its archive. In the other, that folder is a mount point, and a script mounts it later. The nodes see the same, and must archive there in the first.
The proof does not cover mounts that the machine lists. Nodes heed `/etc/fstab`, systemd's units and autofs.

## Lists without an archive or a catalog

**The limit.** After a recovery that has neither the archive nor a catalog, lists of jobs fail.

Two histories differ in a job that the grid has forgotten, and that the logs have left to the archive. Without that and the catalogs, the nodes' folders differ only in hashes. So a list fails, or is wrong in one of them.
`TestNewJobsHaveAHistoryAfterARecoveryThatLeftNoIndexAndNoArchive` demands the failure.

## An input on no running replica

**An open bug.** A restore cannot go past an input that never reached the archive, in any lane. The proof assumes that the input is gone, but running workers were fed it, and could hand it on.

A job ends with the value of a message, and every replica of its lane goes down before that is archived. Lane 0 holds the job's end and its hash, and all later epochs of every lane rest on those. A replay must derive both from the message.
That is in no archive, and cannot be had from a hash. So a restore [ends every lane there](stalled-lanes.md#what-is-still-lost), or does not replay. `TestAnInputThatIsOnNoRunningReplicaCostsTheOtherLanesNone` is marked, and the restore says what it gives up.

## One id in two restores

**The limit.** Two clusters that are restored from one archive may, very rarely, give the same id to different jobs.

Two restores from one archive neither write to it nor hear of each other, so they differ only in what they draw. Ids are finite, so two independent draws may meet. Longer ids would only lower [the odds](bugs/an-id-meant-another-job.md).

## A lone node with sealed keys

**The limit.** A journal node with [sealed keys](../docs/operations.md#sealed-keys) answers no client if it restarts while the others are down.

A journal node that restarts while its partners are down has the same disk and inputs as one that was removed while it was stopped. Clients may never hear of a removal, so whatever makes them trust the first makes them give their tokens to the second. So it serves nobody, and the command says why.

## A name that an earlier release issued offline

**The limit.** If an earlier release issued a node's name without telling the cluster, the name can be issued again.

Until its node starts, such a name is only in the folder that issued it. The cluster and an older folder are as if it had never been issued, and must then give it out.

## A worker that an upgrade leaves down

**The limit.** A worker that stays down through an upgrade from an earlier release may not be reported as missing.

Earlier releases saved no list of the workers that had run, and placement is not journaled. So a worker that stays down can leave the same folders as a name in the configuration that was never started, as where all workers joined by token. That cluster must count as healthy.

## A frozen agent

**The limit.** An agent that is frozen cannot stop its equipment before another agent takes over.

Only the agent reaches the equipment, and a frozen one sends nothing. To the grid it is the same as a dead one, so a successor gets the device in both runs or in neither. Waiting for the old window's end would not do:
a device that runs freely goes on past it, and each restart would idle devices for hours. So the equipment must refuse the old fence.

## Stated windows before a long turn

**An open bug.** A request for a long window waits for as long as bookings at fixed times leave no gap for it. This is a choice of policy: a fixed booking could be charged for the gap that it spoils.

A researcher books a short calibration every half hour for weeks, within their allowance, on a device for which nobody waits. In one run that stays so, and the windows must be granted. In the other a request for an hour comes next.
The grid has the same inputs until then, so it grants them in both. A stated window never moves, and a turn is never split, so the request waits for their end. The proof does not cover [windows that are booked after the request](bugs/later-stated-times-pass-a-request.md).
Only a narrower right to book, or a weaker promise for what is booked, would end this. `TestTinyStatedWindowsThatAreHeldAlreadyDelayNoTurnForWeeks` shows it.

## Late news of a short window

**The limit.** A short window is lost if its agent hears of it only after its end.

The grid grants a window that ends in t. In one run its agent hears at once, and in the other the link stalls for longer than t just after the grant. The grid cannot tell, and no command may run outside its window, so the second run loses it.
More notice only chooses which stalls do that. The loss is logged and refunded.

## A stall that looks like a slow client

**The limit.** A researcher pays for device time that is lost while their own network stalls.

In one run a client thinks for ten seconds. In the other it sends at once, and its packets are dropped for that long. Nodes and agents see the same, so both are charged or neither, and the first must be.
The proof does not cover the threshold of a second, under which no stall is reported.

## Python's lock

**An open bug.** In a Python provider, a device that holds the interpreter's global lock affects the other devices. It is a cost of one shared process, which `isolated=True` avoids.

**It holds up other devices.** While device A holds the lock, nothing else runs in its interpreter, so A or its neighbour B must be in another process, with a copy of the program's objects. A provider may write an A that changes B's calibration and then computes.
If A was moved, its change stays in the copy. If B was moved, it cannot learn of the change, since reading it takes the lock. So B waits or gives wrong shots, as [a default that moved such backends](bugs/a-backend-forked-unasked.md) did.
Only the provider knows that A shares nothing, and `isolated=True` says so.

**It looks like a pause.** In two providers, `run` waits while another thread keeps the lock past the window's end. In the first, that thread computes a command that is too long. In the second it loads a calibration once, and the command fits at the next try.
Pings, signals and threads' times are the same, so any rule gives both one verdict. Blaming the command would fail the second for good, so sessions try again.
The proof does not cover a lock that `run`'s own thread keeps. The kernel's counts for each thread would allow a guess there, which would save two tries and change no result.

## Room that others hold

A fault ends job A, and an unrelated job B books later. Without the fault, A would have booked nothing more in one run, and all that it may in another. With the fault, the grid has the same inputs in both, so it lists B in both or in neither.
To list none, B's answer must not depend on what any number of such jobs hold. Then the room has no bound, or refuses while nearly empty. See [the rules that were weighed](bugs/full-room-passes-a-fault-on.md).

## Queues, shares and plans

**The limit.** A fault can change a job that shares a queue or a project with one that it ended, or that waits for it.

A fault ends job A. Without the fault, A would have given up its turn after a second in one run, and kept it for a minute in another. With the fault, the grid has the same inputs in both, so what follows differs from at least one of them.
Job B is next in that queue. It starts at another time, unless a turn that ends early leaves its device idle. If B is of A's project, its place in any queue can differ, unless the order ignores past use. If B waits for A, it lacks A's result.

So each of these three paths comes with its feature. **The proof does not show** that the [specification's wording](../docs/specification.md#the-two-containment-tests) of each is the narrowest.

## A script's state while its lane is down

**The limit.** While a script's lane is down or slow, a status cannot say whether the script has been interrupted.

The lane saves an interruption and is then cut off in one run, and is cut off just before in the other. The node that is asked sees the same. So it waits for the lane, or answers without knowing. It waits for 2.5 s, and then answers with `unconfirmed` set.

## A service's reply to a call

**A trade-off.** `Send` with `wait_ms` returns the asked job's first reply, and not an earlier one from a service.

A job calls a service in another lane, and later replies. In one run the service has already replied to the client, and its lane is cut off before that is passed on. In the other it has not replied, and is cut off too.
The gateway sees the same. To return the first reply it must wait in both, so a dead lane would hold up calls that a healthy job has answered. To return whichever comes first would let a retry get another reply, unless each call saved its choice, at one more commit.
**This proves a trade-off.** A stream has the services' replies too.

## Deleted history

**The limit.** A job whose history an operator has deleted cannot be replayed.

Devices' results are not functions of anything else, so a replay needs their bytes, and no hash gives those back. A cluster that goes on taking results therefore needs ever more room, or must refuse them, or must delete.
By default it deletes nothing. Only an operator who moves the horizon chooses otherwise, and a hold exempts a job.

## A refresh token in the journal

**A trade-off.** The journal holds logins' refresh tokens, encrypted, and not only hashes.

An identity provider may give a new refresh token at each renewal, and end a login whose old one is used again. Two machines have copies of one client file, and the first renews. The second can go on only with the new token, and shares nothing with the first but the cluster.
So the cluster keeps that token, or copied and read-only files break at the first renewal. **This proves a trade-off.** The key is only in the client's file, so the journal alone yields no token: `TestWhatALoginJournalsYieldsNoTokenWithoutItsClientsKey`.

## Whose outcome it is

Two processes send the same command, and in a continuation the other one comes first. In one program they are a pool, and either may have the outcome. In another each must have its own sample. The cell sees the same commands, so it lends across processes in both or in neither.
**This proves a trade-off.** [We lend only to the same process](exact-loans.md), which costs device time and says so, where the other rule changes an answer.

## A session whose device fails

A session has had an outcome, its device fails, and it sends another command. In one program the two are unrelated, and in another the first calibrated the second. The requests are the same, so both move or neither.
A move gives the second a wrong answer, so [both wait](sessions-keep-their-device.md) unless the program says `move=True`.

## Who read a file

**An open bug.** Reprise cannot name every unrecorded file that a script reads. A filter on calls would tell.

In one run, a script starts a program that works out a file's name and reads it. In the other, the program reads nothing, and the user's editor reads that file meanwhile.
To an unprivileged listener, `inotify` and times of access never say who read, and `fanotify` says only "not you". The first must be named, and the second must not put a private file's name into a record that may be shared.
So the job only says that a program [may have read some](bugs/a-programs-unrecorded-file-went-unmentioned.md) in the script's folders, without their names.
The proof covers watching. Tracing or filtering every call would tell, and [changes how the script runs](kept-files.md#seeing-what-is-read). It also covers a folder that nothing points to, since only root may watch a whole file system.

## A removed file and a missing one

**An open bug.** A script that resumes in a new folder, on a machine without its cache, may lack a file that it first found. [With the cache it does not](bugs/a-renamed-folder-lacked-what-the-job-had-removed.md), unless the file was too large to keep.

A job removes a file that it never read, and is killed. Its folder is moved to a machine without the cache. In another run, the job is killed just before the removal, and the user makes a new folder without that file.
Record and folder are the same, and a new folder may lack files, so both go on without it. Nothing is changed twice, but a script that counts its files counts one fewer.

## A found file and a written one

**The limit.** Without a baseline, a resume in a new folder cannot tell the files that a job found from those that it wrote.

A script writes its result to the first free name among `out-0`, `out-1` and so on. One job finds `out-0`, and is killed before it writes. Another finds none, writes the same `out-0`, and is killed.
Both began under an earlier release, or with no baseline, so their records are the same, and so are their folders once they are copied. The first must write `out-1`, and the second must not.
Refusing both would refuse every such job that has data beside it. So both go on, and the resume names the files that it takes on trust, and says what to remove.
The proof covers files that the script only reads or counts. [It stops if it changes one](bugs/a-record-without-prints-trusted-a-moved-folder.md). A record of format 1 or 2 has no steps' files either, so it runs in place and says so.

## A counter and a checkpoint

**The limit.** Under `--in-place`, a resumed script can change a file twice.

One script adds 1 to the number in a file, once. Another counts the number up to 2, and writes it after each round. Both read 0, write 1, and are killed before any further request.
Resumed in that folder, both read 1, write 2 and end. The second is right and must go on, or no script could use its own checkpoints. So the first succeeds too, with 2 in place of 1.
The proof covers only a resume that takes the folder as it is. By default a resume runs in [a copy of the folder as it was](script-folders.md), which serves both, and costs the work that a checkpoint holds.

## A leaver who never calls again

**An open bug.** The schedules of someone who has left go on charging their project for [30 days](bugs/a-leavers-schedule-ran-for-ever.md), unless an operator revokes their access. Their other jobs run to their ends. The cluster could ask the provider with a credential of its own.

In one run a member of a project goes on leave for a month, while their schedule runs. In the other, the identity provider removes them on the first day. The cluster holds no credential of theirs, and can ask the provider only when they use a login.
So it has the same inputs in both. The first schedule must run and charge the project, and so the second does too. A limit on how long a login's projects last would break the first run, and only shorten the second.
The operator's `token revoke --user` is the input that tells them apart. The proof does not cover a provider that tells of removals by itself, as with SCIM, which Reprise does not take.

## A checkpoint of the first three releases

**An open bug.** Damage in a checkpoint of the first three releases goes unnoticed when it is loaded. While the earlier log is kept, a replay in the background could report the damage.

Those releases stored a checkpoint's bytes with no digest that covers them. In one run, a worker stored a job's counter as 6 because it was 6. In the other it was 7, and a bit flipped before the bytes were hashed.
Once the log before that checkpoint is gone, both leave the same files, and the first must open. So the second opens too.
While the earlier log is kept, a replay of the grid from its start tells them apart, at the first epoch in which the wrong state matters. A start cannot wait for that, as its time grows with the cluster's whole life.
An upgrade [stores checked checkpoints at once](agreed-checkpoints.md), so nothing more can go wrong unseen.
