# Replacing credentials

## Problem

Removing an agent left its provider's name taken for good. No other credential could be changed without founding a new cluster, and nothing warned of expiry.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| When may another agent take a provider? | Once the journal says that its agent is removed. The start then counts as a restart, so later windows survive. | The latest start wins: two agents set up by mistake would revoke each other's windows for ever. Silence frees it: a partition would too. |
| How do nodes get new files? | They read their folder each second, and keep the last set that fitted together | Over the mesh: a leaked key could then replace the others. A rolling restart: it is slow, and costs an agent its open windows. |
| How is the authority replaced? | Trust both, issue anew, distrust the old. Each step waits for a majority of the journal nodes, and briefly for [the others](bugs/a-revocation-waited-for-the-thief.md). | Cross-signing would save a step and spare clients, but the first release's authorities have a path length of 0. |
| How is one certificate revoked? | The topology holds, for a node, the end of its newest certificate, and earlier ones are refused. It spreads by itself, and needs no record of what was issued. | A list of serial numbers: `renew` overwrites the one that leaked. A revocation list in a file: it must be copied to every node, and whichever is missed stays open. |
| How does old evidence verify? | Clients keep former public keys | A chain of keys in the file: `verify` must take no key from it |

A connection outlives its handshake, so distrust also ends mesh links and refuses nodes' API connections that the old authority vouched for.
Certificates are valid from 1970, since a clock that was a day behind would otherwise refuse its peers.

In one run of the end-to-end test, which replaces every credential under load, 3,318 messages all arrived once, and the longest waited 17 ms to be taken.

## Keys that end with their machine

A removed journal machine [kept two keys that clients trust](bugs/a-removed-machine-could-stop-the-cluster.md): the one that signs evidence, and that of its API port.
Whoever checks those may be offline, or may never hear of the removal.

| Option | Why not |
|---|---|
| `remove` replaces the signing key and the authority | It gains nothing until every client has a new file. Old evidence verifies only while the old key is trusted, and then so does a forgery. |
| A signing key for each node, two signatures on evidence, and a list of removed nodes in clients | It needs a new format of evidence, and new checks in both clients. Browsers, and clients that have not heard, stay open, and any two removed machines can forge. |
| API certificates that last an hour | The key that issues them would be on every journal machine. |
| Shares of one secret, any two of which give it | Two machines that were removed years apart would suffice. |
| **A machine stores both keys only sealed** | Chosen. No client, format or public key changes. |

The operator hands out both keys in `NAME.keys`, and the node rewrites that file. It encrypts them once for each *partner*, under a random pad that only the partner stores, in its `NAME.pads`.
At each start the node asks for any one pad, and shows its own certificate, which partners refuse once it is removed or revoked. Until it has a pad, it runs its lanes and serves no client.
At a removal, the others erase the node's pad, and what its pads would open. So its disk is of no use even beside that of a machine that is removed later. A removed node that is up erases both of its files.

- Partners are the journal nodes of other zones, so a whole rack's disks yield nothing. Without zones, or if a node's zone has a majority of the control lane, all others are partners.
- Keys are first sealed when every majority of the control lane has a partner, so sealing keeps no cluster from starting that could otherwise run.
- Pads lie with the credentials and not with the data, so a wiped, restored or copied data folder neither loses nor spreads them.

### What it costs, and what is left

- A journal node that restarts while all its partners are down shows no status. After a disaster with one survivor, the operator copies its `NAME.keys` again.
- The only replica of a control lane must start alone, so its keys stay plain until it has a partner.
- A running member has both keys in memory. If a machine was broken into, or swaps to a plain disk, they have leaked, and must be replaced.
- Two partners that are both lost before either is removed open each other. So does a partner that has missed the removal, until it hears.
- The old file's blocks are overwritten, but flash and copy-on-write file systems may keep them.
- A machine that still has `signing.key` and `NAME-api.key`, as earlier releases demanded, seals nothing, and its node deletes neither. It uses them until it is given a `NAME.keys`.
  `remove` says so, and also speaks of any node that is down, since new keys are handed out in plain.

### Second reading of the sealed keys

Clusters of three journal nodes ran from separate folders, with only the files that the manual hands out. Each of these ended with a cluster that served:

- A power cut, and one with a node missing and `cluster lost`. A wiped machine, and an old image of one.
- `--accept-loss` with two machines wiped, with two data folders wiped, and with all three. Only the first needed `NAME.keys` again.
- A restore with the old folder, and one onto new machines after `init`.
- Every founder replaced, then `renew`, a new signing key, a new authority and a power cut. The founders had emptied both of their files.
- An upgrade from 09fbddb7, and its sealing. [Upgraded machines ignored new keys](bugs/an-upgraded-machine-kept-a-replaced-key.md), which is fixed.

A locked node has no certificate for clients, so they see only `tls: internal error`, and the cause is in its log.
