# The archive's store

## Problem

The archive called gocloud's buckets directly, and went around its folder driver for listing, syncing and exclusive creation. No simulator could stand in for either, so
recoveries and restores were tested only on real processes, one sequence at a time. Mock servers also showed three wrong assumptions about S3:

| Assumed | Seen | Now |
|---|---|---|
| Cancelling an upload discards it | Five parts of 44 MiB stayed, and no abort was sent. The SDK aborts under the cancelled context. | The abort gets 5 s of its own. |
| A conditional write succeeds, or finds the object | S3 may answer 409 while another is under way. A restore, whose nodes start together, failed on that. | It is repeated until either happens. |
| One limit of 5 s around a read detects silence | It counted the SDK's rests between attempts, so 2 of 40 throttled reads were called silent. It missed HEAD and LIST, so a first read waited 60 s. | Each attempt at a read or a listing has 5 s, silence is not retried, and no HEAD is sent. |

## Options

| Option | Why, or why not |
|---|---|
| Keep the bucket type, and add gocloud's driver for memory | It has no faults, and every caller would still ask whether it has a folder. |
| An interface over `os` and the AWS SDK alone | gocloud reads about twenty settings from a location's URL, such as roles and encryption. Configurations and stored origins have those URLs, so we would write that parser again. |
| **An interface over `os`, gocloud's S3 driver, and a map** | Nine methods. Every location means what it did. |

gocloud takes SDK options only for some calls, so the store replaces the client that it has built with one that has ours.

A process that is killed cannot abort its upload. So the guide still asks for a lifecycle rule that drops incomplete ones.

## Noticing what is lost

A restore needs the summary of every segment, and a running cluster reads almost none. With the oldest segment deleted, as an expiry rule does, `reprise cluster` showed no problem, and the restore failed.

| Option | Why, or why not |
|---|---|
| Read only the oldest segment | It misses any other. |
| Read one more segment every 10 s | A year has a million for each lane, so a round takes four months. |
| **List the lane** | One request covers 500 segments. A replica does it every 10 s, and rests for a hundred times as long as it took. |

A listing does not see bad bytes. `reprise replay --archive` does. A lost segment that a log still holds is now archived again at once, and not when the log lets it go.

## Second reading

| Tried | Result |
|---|---|
| A new location, with one node's mount missing | That node archived [beneath the mount](bugs/a-mount-point-became-the-archive.md), and at worst nothing was reported. Now one node names the place, and waits for a second to see the name. A command to claim it would have broken the documented steps. |
| A restore, two recoveries, and then a lost archive | No new location was taken, since an origin forgot its ancestors once its segments were found. It now keeps them, and the new archive goes on from the one that was restored. |
| The hash check that shortens a restore, at each of 7,195 epochs of a real archive with three added lanes, power cuts and a recovery | It shortened none. |
| Five kills of every node under load, one with a replaced disk | The archive's testimony held up no start: each took a job within 0.5 s. A silent archive delayed the first job to 5.2 s. |

The tests of descent keep what those of forks promised: histories side by side, a repeated recovery, a stray, another cluster's archive and a missing parent.
The generator may derive pending hashes, since it still holds the saved one to its lineage, and derives each archive's last hash from the inputs.
A replica's test no longer has witnesses remember an abandoned history, because a node drops that memory when it changes lineage, which the identity tests check.

## Fine points of a failing archive

- A running cluster whose S3 location has a path after the bucket keeps to the bucket's root, and logs a warning.
- A read of an archive that is down fails after 5 s, or 5 s for each replica if the store is silent.
- A folder may hang. A write that has begun goes on, so a server that is only slow loses no work.
- Nodes look for missing segments every 10 s, or less often if a listing takes over 100 ms.
- If an object's checksums hold but it differs from the log, the node keeps the log and reports it.
- An object may be damaged after `keep_local`. If the list of jobs is then built again, `reprise cluster` says which jobs it may lack, and a retry of their request ids fails with `data_loss`. If ten minutes have no sound checkpoint of the grid, any id may be among the lost. So `rerun --continue` may fail too, as may any request id of your own without [`Reprise-New-Since`](../docs/api.md#errors-and-retries).
- Lane 0's lowest-numbered replica writes the cluster's name to a new archive, and archiving begins once a second node has seen it. Nothing is written to a place that bears another name, or that has become empty. If the name went beneath a missing mount, empty that folder before mounting over it.
- A folder that hangs counts as down after 20 s. If a new mount hides one that still hangs, restart the journal nodes.
- A restored cluster can replace a lost archive only while the archive that it came from is up. If an earlier release restored it, it must have read its own archive once under this one.
- A nearly full node drops archived entries only while the archive takes writes, since the latest checkpoint goes there first. That checkpoint must fit above the last 64 MiB.
- A restore needs a checkpoint of every shard whose packs are left. Without `--partial`, it checks only a lane's oldest segment and its last thousand, and the new cluster reports the rest. A lane that ends over three minutes before another counts as missing segments.
- A restore keeps the first operator's token unless only the first two releases wrote the archive. Under the old certificate authority, no journal node may have a removed name.
