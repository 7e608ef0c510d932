# One protocol, and one live semantics

## The problem

Three releases spoke `reprise-mesh/1`, so that an upgrade could roll. Each change between nodes needed a flag, and eleven of the predicates in `core/rules` were such flags, which no machine asked.
[The gate](gate.md) would have needed both hot paths in one binary, with the old one's faults. Serving under old rules also kept their bugs alive, such as [a booking that grew](bugs/a-moved-booking-grew.md).

## Options

| Option | Outcome |
|---|---|
| Keep rolling, with both protocols | Not built. A lane with one old worker could not promise that two workers vouch for each output. |
| A command that converts stopped folders | Not built. The unverified tail needs workers and a grid, so it would be a second cluster. |
| **A full stop, after which the cluster switches by itself** | Chosen. On one machine, clients waited 0.7 to 1.8 s across the stop, in six runs from three releases. |

## The design

- **Inputs meet the rules under which they were acknowledged.** A control input takes effect at the next seal, so the leader seals the open epoch under the old rules before it switches.
  No lane admits an input until it has switched. So old rules meet only what an old release saved.
- **Both sides of a refusal say why.** An old node logs that it needs an upgrade only if the handshake fails, and its certificate is seen only if the handshake succeeds. A journal node picks one at random for each
  attempt, and sends nothing either way.
- **The stop ends every agent.** Semantics 3 let an agent without leases confirm the switch while it ran, and else took from its successor all windows of the next 15 minutes, or of all time. After a full stop, that
  would be every upgrade. So a switch to semantics 4 takes such an agent to have stopped, and the operator must see to that.

## What failed

At first the successor still waited the usual 4 s for an open window. A Python booking of the first release asks for its rest half a second later, was refused, and lost it.
The tests with Starlark jobs had passed; one that made the booking with that release's own library found it.

## What stays

`SparesLeaders` gives the first topology of an old configuration. `AnswersForReplies` says what an old tail's verification promises. `ArchivesByCell` picks the layout for history of semantics 1.

## Second reading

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
