# Replacing credentials

## Problem

Removing an agent left its provider's name taken for good. No other credential could be changed without founding a new cluster, and nothing warned of expiry.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| When may another agent take a provider? | Once the journal says that its agent is removed. The start then counts as a restart, so later windows survive. | The latest start wins: two agents set up by mistake would revoke each other's windows for ever. Silence frees it: a partition would too. |
| How do nodes get new files? | They read their folder each second, and keep the last set that fitted together | Over the mesh: a leaked key could then replace the others. A rolling restart: it is slow, and costs an agent its open windows. |
| How is the authority replaced? | Trust both, issue anew, distrust the old. Each step waits for the nodes' own reports. | Cross-signing would save a step and spare clients, but the first release's authorities have a path length of 0. |
| How is one certificate revoked? | The topology holds, for a node, the end of its newest certificate, and earlier ones are refused. It spreads by itself, and needs no record of what was issued. | A list of serial numbers: `renew` overwrites the one that leaked. A revocation list in a file: it must be copied to every node, and whichever is missed stays open. |
| How does old evidence verify? | Clients keep former public keys | A chain of keys in the file: `verify` must take no key from it |

A connection outlives its handshake, so distrust also ends mesh links and refuses nodes' API connections that the old authority vouched for.
Certificates are valid from 1970, since a clock that was a day behind would otherwise refuse its peers.

In one run of the end-to-end test, which replaces every credential under load, 3,318 messages all arrived once, and the longest waited 17 ms to be taken.

## Not built: keys that end with their machine

A removed journal machine [keeps two keys that clients trust](bugs/a-removed-machine-could-stop-the-cluster.md). This design would end both without a new file for each client.

1. `signing.key` stays with the operator, as `ca.key` does. It certifies one signing key for each journal node, and evidence carries those certificates. `cluster_key` stays as it is.
2. Evidence needs the signatures of two nodes, so one machine forges nothing. Revocation alone cannot do that: an offline reader has no list, and a forger can backdate.
3. `remove` signs a list of removed nodes, which clients fetch and keep. An API certificate names its node, and clients refuse a listed one. Evidence whose signers are all listed must be confirmed by the cluster.

It needs a new format of evidence, and a check of certificates in both clients, which browsers would lack. A cluster of an earlier release has already copied `signing.key` to every journal machine, so it must still replace that once.
