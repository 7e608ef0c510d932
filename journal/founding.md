# Who founds a cluster

## The problem

Journal nodes with empty folders founded a cluster by themselves. A mistyped folder, a disk that was not mounted or a new container looks the same, and gave an empty cluster
that took jobs. Each guard against that had a hole which the next one covered: a mark beside the configuration, a trial of whether that could be written, and a question to the archive
with its own timeouts. [Containers still got through](bugs/an-empty-cluster-over-a-typing-error.md).

Two more faults came from having no moment of founding. An unmounted mount point [became the archive](bugs/a-mount-point-became-the-archive.md), and names issued before the start
[were given again](bugs/an-older-folder-gave-a-name-twice.md).

## Options

| Option | Outcome |
|---|---|
| More marks on the nodes | Cannot work. A first start and a later start of the same images have the same files. |
| A new command, like TigerBeetle's `format` | Breaks every set-up by the released guide. A script that runs it at each start brings the fault back. |
| Any `cluster wait` founds, unless its file has seen a lineage | Every `client.json` of an earlier release could found, and so could a revoked token. |
| **`init` grants one right, and the first `cluster wait` spends it** | Chosen. The guide stands, and what tells the two starts apart is on the operator's machine. |

## The design

- **The right is a key, and the cluster's id is its hash.** So nodes need no new setting, no token can found, and nobody has a key for a cluster of an earlier release.
- **It is spent on named folders.** Deleting it first would strand an interrupted command. Deleting it last would leave it live after one, perhaps for years. So the command first saves a lineage
  and a random word from each founder's folder, and no other folder takes its word. A word for each process was considered, but a node's restart would then strand the founding.
- **A node's leave to begin lasts only for its process.** Nothing on its disk can found again. After a restart, the repeated command gives it anew. The node starts its actors afresh on getting it, so that no lane changes its mind while it runs.
- **The first node names the archive, and every other must see that name** before any begins.
- **Nodes begin in order.** Of two copies of a right that are used at once, only the one that has the first node gets any. Commands that share a file take turns by a lock.
- **A copy goes by the original file, if it can reach it.** So a backup on the same machine does not hold a second right.

## Cost

A founding needs all journal nodes and the archive; before, each lane needed only its own replicas. `client.json` must be writable for the first wait. A script that never ran `cluster wait` must do so,
and a folder from an earlier `init` that was never started must be made again.

## What is left

A copy of `client.json` from before the founding [gives way to a trace of it](bugs/a-copied-right-founded-again.md). Without one, it is [the same as a file that was moved](limits.md#a-copy-of-the-right-to-found), and founds a second cluster. That one has another lineage, so no journal node of the first mixes with it.

## Second reading

In 40 foundings on real processes, up to three commands ran at once, and commands and nodes were killed just as a node began. Two more were broken off for 40 s with one or two of five nodes not begun, and then lost power. A repeated `cluster wait` finished all.

Those two showed two faults, both mended. The status advised only restoring disks or `--accept-loss`; it now also names `cluster wait`. And a lane that began late was passed over, so the first job was job 2.
Repeating the test of interruptions on busy cores showed a worse one: [a cluster that never archived](bugs/an-interrupted-founding-never-archived.md).

The tests of `ran/` went with it, and `TestEmptyFoldersOnEveryNodeFoundNoSecondCluster` keeps their promise. `--offline` is now refused where it gave a name twice. The tests of a stalled agent and a hanging S3 found first, and then assert what they did; that of a hung folder also tries to found.

## Refusals

`init` and `up` refuse a folder that has credentials, a `client.json` or a node's data, but no `reprise.toml`, and an address or a provider that is given twice. `up` also refuses a folder that has run before and holds no journal.
A founding gives up its right if a data folder holds a journal, such as a restored one, or a worker has served this cluster.
