# The cluster's identity

## Problem

Nothing said which cluster a thing belonged to, but for certificates, and a restore may keep those. An edited file, a worker's old folder, an empty mount point and
another cluster's archive all passed, and each lost data or stopped the cluster.

## Design

A cluster's **name** is the `id` that `init` or `up` writes into its configuration, and a random word from the restore that began it, if one did. Clusters of earlier
releases have an empty id. Its **shape** is `lanes`, `replicas`, `semantics` and the founders' names.

| Where | Holds | Checked |
|---|---|---|
| A data folder's `identity` | Name and shape | At each start. A journal of another name or shape stops the node. Others' leftovers are dropped. |
| The first message of a link | The same | Nodes that differ do not talk. One that most journal nodes differ from stops, or if it has no journal, follows them. |
| The archive's `cluster` | The name | Before each upload, release and recovery |

An empty folder is **blank**: it learns its restore from the first journal node that is not, or from the archive. So does one whose file is damaged.
Blank nodes do not count against a node that has a history, and a minority stops nobody. Otherwise one slip would be an outage.

A folder of an earlier release has no file. Its shape is read from the control lane's first topology, or confirmed by a peer. Once such a cluster has changed its
topology, its files are no longer compared, since they decide nothing and may have drifted. Nodes of an earlier release skip the introduction as an unknown message. The topologies that they send are heard in its place.
After a restore, [they are not believed](bugs/an-earlier-release-broke-a-restore.md).

An empty archive may be named only by the control lane's replica with the lowest number, if its log is whole, in a cluster that has never seen an archive at that location. Nodes save that
they have, and tell each other, so a new machine without its mount knows too. The node that names it writes no history there until another has seen the name.
An archive of an earlier release is named once the control lane has found its own segment there.
Those clusters all have the same empty name, so each segment must also go on from the archive's history: a lane's first needs the control lane's seal of the same time.

| Option | Verdict |
|---|---|
| The name in the topology | Giving old clusters one needs a change of topology that no operator asked for, and an empty node could not say that it has none yet. |
| The name in certificates | It cannot be mistyped, but a restore in place keeps it, and new credentials would lose it. |
| A restore that begins above all earlier terms | It mends the witnesses, but not their saved topologies, and the highest term is unknown. |
| Go by the saved shape, and ignore the file | The next empty disk would go by the file. |

## Growth

An image of a founder from before the cluster grew has a right name and shape. Only something newer can tell, so journal nodes hand out word of how many of them there have
ever been. Other nodes keep it in their `identity`, and clients in `client.json`. A node that is shown more than it knows holds requests back, and asks its control lane with
a read that needs a majority. If that lane knows no more either, it has gone on without the others, and the node stops for good.

The word is signed with a journal node's own key, or any researcher or provider could stop a sound cluster, and [counts only while that node is a member](bugs/a-removed-machine-could-stop-the-cluster.md). It names the lineage, so an accepted loss outdates it. It counts
nodes and not topologies, so that going back to a copy of a whole folder, as before an upgrade, is not taken for a fork.

## Notices

A node that was away hears of a revocation or of growth from its peers. For when it reaches none, each journal node also writes those to the archive, under `notices-*/`: the word of growth, the
topology's removed nodes and revoked keys, and each revoked operator's token. Each is a small object that is written once, so nodes need no lock, and a late write undoes nothing. A token's is written
before `token revoke` answers, and the others within half a second.

A node reads them before it serves, and twice a second while it hears of no epoch. It waits 2 s at most, since a lost archive must stop no start. Refusals count only while they are later than its own topology,
whose version leaps at an accepted loss. They only ever refuse, so a missing or damaged notice costs no more than having no archive.

## What is left

- An old image serves until something newer reaches it, if it has no archive. [That cannot be closed.](bugs/an-old-founder-forked-its-cluster.md) Nor can it check word that was signed under a later authority than it has.
- A recovery with no log left cannot tell the archives of two clusters of earlier releases apart, unless they [record different first tokens](bugs/a-recovery-took-another-old-clusters-archive.md).

## Where identity is kept and checked

What earlier releases stored is the lineage `root`, and its `id` may be empty. Two of its folders differ if they record different restores or last recoveries.

| Where | Holds | Rule |
|---|---|---|
| A data folder's `identity`, `origin`, and empty file `lineage-ID` | Name, shape and origin | A journal of another `id` or shape stops its node. A worker or agent drops what it has. An empty folder learns its lineage from the first journal node that it meets, or from a plan. Once it has entries, only a plan changes that. |
| The first message on a link, for port 0; repeated when it changes | The same | Nodes that differ do not talk. A node stops if most journal nodes have another `id` or shape. A node without entries starts afresh in another lineage once it has met most of that lineage's lane 0, and more of its journal nodes than of its own, unless it knows that lineage to have ended. A node with entries refuses clients while most journal nodes hold other lineages. |
| `Reprise-Lineage` between journal nodes, and `Reprise-Recovery` from clients | The lineage | A request of another lineage is refused. |
| The archive's `cluster` | The name | It is checked before each upload, release and recovery. |
| `founding`, in the first `client.json` | The key from which the `id` is derived, and the names issued; once spent, a lineage and each founder's folder | An empty replica begins a founding lane only by its holder's word, given to that process. The right is deleted once every lane has an epoch, or a founder or a worker has another lineage. |
| A founder's file `founding` | A random word for its data folder, and the names that the first topology claims | A right that is spent is good for no other folder. |
| The archive's notices | `Growth`, removed nodes, revoked keys, and revoked tokens | A journal node reads them before it serves, for 2 s at most, and twice a second while it hears of no epoch. They only ever refuse. |
| `Growth`, in `identity` and `client.json` | How many journal nodes there have ever been, signed for one lineage | It counts only if its signer is not removed or revoked. A node that is shown more than it knows asks its control lane. If that knows no more either, the node stops for good. |

A node keeps for good every ended lineage that its origin, a journal node or a worker names, [unless the word is a stranger's](bugs/a-strangers-word-ended-a-lineage.md). Journal nodes also read the archive's origins every 5 s.

## If its files are lost

- If `identity` is lost, the name of the file `lineage-ID` tells it again. A journal without both needs an empty folder.
- `operators` has the hashes of operators' tokens, for when there is no majority. If lost, it comes from peers or the log, and revocations from the archive too.
