# The roll of nodes

## Problem

A node that stays down must be missed until it is removed, whichever journal nodes restart.

## Decision

Each journal node saves the nodes that it has heard, and every 2 s compares a sum of that roll with the control replicas' and one other's. Each entry has a revision, so no clock decides which is later.

The roll is not in the topology. A restore would then miss the old cluster's machines, and each new metrics port would be a change of topology. Nor is it the list of issued names, since many are never started.

A restore begins a new roll, and a recovery keeps it. Runners that joined by token are left out, since they come and go. A node that is struck from the configuration is forgotten.

## What is left

An upgraded or restored cluster knows only the nodes that have run since. It warns of the agents that its journal names, and of the workers that have joined or that its configuration names.
That a configured worker was never heard is true whether it is dead or was never meant to run, so the warning needs no way to tell the two apart. It is no problem, since a drill does without them, but it holds back an [upgrade's switch](one-protocol.md).
`TestAWorkerThatStaysDownAfterAnUpgradeIsMissed` shows it. A worker that `add-worker` issued, and that no journal node remembers, is still not missed.
