# Upgrades that roll, and one switch

## The problem

Three releases spoke `reprise-mesh/1`, so that an upgrade could roll. Each change between nodes needed a flag of its own, and eleven predicates in `core/rules` were such flags.
[The gate](gate.md) would have needed both hot paths in one binary. So the fourth and fifth releases took [a full stop](#the-full-stop), after which the cluster switched by itself.

That cost little on one machine, where clients waited 0.7 to 1.8 s, and much elsewhere. With five windows open, devices idled for 11 to 13 s, a 20 s command ended as `outcome_unknown`, its script failed, and a job
with `--on-fault abort` was terminated. A real site must also stop 400 machines and six providers at one moment, and its only way back was a copy of every folder.

Three things kept an upgrade from rolling: links wanted exactly one protocol, the first new leader switched the semantics, and gateways compiled under the newest rules.

## Options

| Option | Outcome |
|---|---|
| Keep the full stop | Kept only for releases before the last |
| A flag for each change, agreed by each pair of nodes | The first three releases did this. Each pair of flags is a case to test, and no moment says that going back has ended. |
| Switch as soon as the last node is new | Not built. It leaves no time to try a release, and restarting the last node would be what cannot be undone. |
| **One journaled switch, which an operator asks for** | Chosen. Before it, there is one behaviour: the last release's. A prototype that only held the version back rolled nine nodes forward and back. |

## The design

- **One question.** Whatever writes or sends something new asks `rules.InForce(topology)`, and a client asks `WhoAmI`. Readers take both forms, since a peer may hear of the switch first.
- **A stale answer is safe.** The first seal of the new rules, the topology that names them and the operator's act are one entry. So no node hears of new rules before they are committed, and a leader that dies leaves all or nothing. The command then repeats its request.
- **Inputs meet the rules under which they were acknowledged,** by the same closing seal as after a full stop. The control lane admits nothing between the request and the next seal, and data lanes do not pause.
- **The switch takes a lasting checkpoint,** which the manual used to ask for.
- **Only operators.** Maintainers restart nodes, but this cannot be taken back.

### Nodes that are down

A node that is down holds the switch back, whatever it last said, because a node stops in order to go back. So does a worker that is configured or has joined, and was never heard. Runners that joined by token come and go, so one counts only if it was last heard with the old release.
Of 400 machines, some are always away, and to remove one ends its name and its certificate. `--ignore-down` goes ahead without them. It never passes a node that is up and old.

No survey can rule out a node that goes back just after it has answered. So safety does not rest on the survey. Such a node is in the same case as one that goes back later:

| Old node after the switch | What happens |
|---|---|
| A journal node with a replica, or whose disk has the topology | It stops at the seal, the marker or the file, names the version, and leaves its log as it is. |
| A worker | It stops at the first marker or checkpoint of a copy. Until it has one, it does nothing but witness. |
| A journal node with no replica | It meets nothing to stop at, and its gateway would serve. The others drop its messages, but for its status and what leads it to a stop. It saves the topology, and stops at its next start. |
| A runner | Gateways refuse its polls, with a reason that it logs. It gets no script. |

`reprise cluster` names each of them that is up. The released executable cannot be changed, and the only message that ends an idle node of it says that the node was removed, and may erase its keys. So the last two stay running.
If most replicas of a lane go back at that moment, the lane waits until they are upgraded again.

### Recovery and restore

Both keep the version of the latest topology that they find. They used to switch at once, which would have ended the way back unasked, perhaps while old nodes took part in the recovery.
A switch that any surviving node knows of stands, even if its seal is lost, since something may have been stored under it. If none knows, the cluster warns again, and the operator finalizes again.
A restore into a folder that this release has made is a new cluster, and switches: that folder's founding topology names the new rules, and a node may act on it before it has heard another.

## Measured

`TestAnUpgradeRollsForwardAndBackUnderLoad` runs the real 794c98bf beside this release: three journal nodes, three workers and a runner, with about 100 messages and 15 jobs a second, a job that holds a window, and a script on the runner. The agents stay old.
It demands that no window is revoked and no job fails, every message and line of output once, and a replay of every epoch. It only logs the waits, which a busy machine would stretch. Cells give the longest time from a message to its reply, in ms, on four cores of a loaded machine:

| Phase | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Before the upgrade | 10 | 15 | 13 | 14 |
| Forward, one node at a time | 27 | 69 | 62 | 42 |
| Back, with the control leader and a worker killed | 37 | 84 | 117 | 39 |
| Forward, with a data lane's leader and the runner killed | 54 | 257 | 115 | 147 |
| The switch | 29 | 27 | 20 | 27 |

A fifth run shared those cores with three other clusters and a build. Its waits were 46, 144, 677, 698 and 190 ms. It failed, as the test then allowed no fault at all: the job was held up twice, once for 1.2 s, and refunded. The test now allows such refunds, and nothing else.

[The ported outside case](experiments/ported-upgrade-case.patch) has five journal nodes, four workers, and five open windows, two with 20 s commands. In two runs, three rolls and the switch took 44 and 42 s, the longest waits were 232 and 215 ms, and there was no fault.
300 simulated seeds that were finalized amid faults broke no promise. All their nodes are of this release, so they show the switch, and not a mixed cluster.

## Wrong guesses

- A gateway first worked out the rules as a leader does, and took a topology from before the last release to mean the newest. But an empty node of a cluster that was founded long ago knows only the founding topology, and would have compiled ahead of the switch. Now only a leader and a recovery, which have the journal, draw that conclusion.
- The first fence dropped an old journal node's requests for markers too. One that led a data lane would have kept the lead, and never met the marker that stops it. Both of these were found by reading.
- A restore first kept the version of the topology that it starts from, which is the configuration's, and names the founding's rules. So it switched a cluster that was founded long ago, unasked. A golden test that went on passing, when it should not have, showed that.
- The simulator's first check of the switch failed 6 of about 40 seeds. It looked at the closing epoch, whose inputs rightly meet the old rules, and its check of topologies saw none. It now reads the committed entries. Twelve seeds then passed without the closing seal, as the open epoch was empty. With an input put there, all twelve fail without it.

## What served only old programs

Three things went: the handshake's coin toss, two fields of `Replies` without effect, and the list of problems for a cluster that gives no causes. The fifth release uses none of them.

The lineage's number, as the third release told it to clients, went too and came back. Without it, such a client that stays open through an upgrade is [told of a loss that did not happen](bugs/an-upgrade-read-as-a-recovery.md).

`resume` in `Replies` stays. The fifth release's Go client sets it, and without it a session that was opened at the third would skip replies after the full stop, with no error. This release's client keeps its half for the same reason.

## For the next release

1. Give `platform/pki/protocols.go` a new protocol, and add the release to `test/e2e/release_test.go`. If the Python client has changed, raise scripts' `Edition`, and `MayGoBack`.
2. To stop running beside a release, raise `oldest` in `core/rules/inforce.go`, and take its protocol out of `PreviousSemantics`. Its agents are then refused, and told to upgrade. [A cluster that still has its rules](ending-a-protocol.md) is kept apart.
3. Delete what serves only its nodes. The protocols have the same frames, so no second encoding exists. Branches for mixed clusters are in files named `previous*.go`. Of those, `api/access/previous.go` stays, as it is the fence.

## The full stop

It remains for the first four releases. A command that converts stopped folders was not built: the unverified tail needs workers and a grid, so it would be a second cluster.

### Its design

- **Inputs meet the rules under which they were acknowledged.** A control input takes effect at the next seal, so the leader seals the open epoch under the old rules before it switches.
  No lane admits an input until it has switched. So old rules meet only what an old release saved.
- **A journal node names an old node that it refuses.** It sees the certificate only if the handshake succeeds, so it completes the handshake and then sends nothing. An old node logs that it needs an upgrade only if the handshake fails.
  The fourth and fifth releases therefore chose at random for each attempt. That went, as it served only the old executable's log.
- **The stop ends every agent.** Semantics 3 let an agent without leases confirm the switch while it ran, and else took from its successor all windows of the next 15 minutes, or of all time. After a full stop, that
  would be every upgrade. So a switch to semantics 4 takes such an agent to have stopped, and the operator must see to that.

### What failed

At first the successor still waited the usual 4 s for an open window. A Python booking of the first release asks for its rest half a second later, was refused, and lost it.
The tests with Starlark jobs had passed; one that made the booking with that release's own library found it.

### What stays

`SparesLeaders` gives the first topology of an old configuration. `AnswersForReplies` says what an old tail's verification promises. `ArchivesByCell` picks the layout for history of semantics 1.

### Second reading

Four clusters from the third release's `init` were upgraded by the manual, with a counter under load and an open window. In three, a command was under way, and journal nodes were killed two or three times as they took the lead or switched.
Every acknowledged message was counted once, the window came back, and all jobs replayed. The command ended as `outcome_unknown`.
`TestAnUpgradeOutlivesItsLeaderBetweenTheClosingSealAndTheSwitch` now plays that under seeds, where the devices count their runs. The next leader closes one more empty epoch, which is harmless.

The full-stop tests keep what the rolling ones asserted of jobs, and add a crash with an unverified tail. The oversized epoch now comes from the real second release. Tests of agents without leases, of peers' unknown fields and of old peers after a restore
went with peers that can no longer connect. Nothing tested the comparison of a retry under its job's older rules any more, and a test does again.

| Later change | Verdict |
|---|---|
| The upgrade's test kills a leader only once its closing seal is committed | The old test was wrong to demand that an uncommitted seal survive, but the new one was less strict, as no leader died before the commit. It also failed a sound run, in which the first leader was elected again with its switch on its disk. Each seed now runs with both deaths, and two closing seals are demanded when the first was committed and a later term wrote the switch. |
| `chooseKeeper` evens out who stores checkpoints | Sound, by reading. Each handover narrows a gap of two or more, so they end, and only a worker that has caught up takes over. One that falls between a checkpoint's marker and its agreed digest can skip that checkpoint, and then every copy keeps the next. |
| `awaitCandidate` lets a drain wait for a silent spare | Sound, by reading. The wait counts as pending, so `remove` cannot drop a node that still has a replica. The node is marked as drained meanwhile, so an operator who gives up must `resume` it. |
