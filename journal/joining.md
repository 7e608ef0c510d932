# Joining by token

## Problem

A cluster of 400 nodes had 813 files of credentials, which someone had to sort onto machines. Each later worker or runner needed `ca.key`, which suited Slurm badly.

## Who vouches for the new key

| Option | Why not |
|---|---|
| `ca.key`, or an authority below it, on the journal machines | A removed machine could go on making nodes. The first release's authorities also allow none below them. |
| The token is a key that `ca.key` has certified, and signs its nodes' certificates | Its holder could backdate, so expiry and revocation would mean nothing, or would end the nodes too. |
| A journal node signs with its own key | Removing that node would end all the workers that it had let in. |
| **The topology lists the key's hash** | Chosen. No key anywhere can make a node, and the list travels as removals do. It costs about 40 bytes for each node that ever joined. |

Such a node signs its own certificate. Journal nodes accept that only for a worker or a runner whose key is listed under its name, so not even a wrong entry makes a journal node or an agent.

## Other choices

- A join token is an ordinary token with a role, so it has their expiry, listing and revocation. Its file is a client's, whose `ca` pins the cluster before the token is sent. A file also keeps the secret out of the list of processes.
- A token serves any number of machines, since one for each would be files to sort again. `reprise acts` shows which token let each in.
- The key is saved before the cluster is asked, and a listed key gets its name again. So an interrupted joining takes one name, and a removed node's key is refused.
- All machines that wait at a gateway with one token share one change of the topology.
- A new authority's certificate bears the old one's signature of its key. A joined node takes `ca.crt` from the journal nodes only with that signature, so a journal node's leaked key cannot redirect it. It never goes back to an earlier authority.
- For `renew`, the node offers a next key in its status, and keeps that only in memory until the topology lists it. Both keys count until the node has changed over.

## Measured

Three journal nodes and the callers shared two cores, in one run. One call to join took 0.02 s, 400 at once took 1.9 s, and 600 more took 2.5 s, in about ten changes of the topology. All got different names.
The topology then had 42 KB, and one more call took 0.4 s. Those callers ran no nodes.

## Limits

- A recovery or a restore that loses a joining or a renewal also loses that node, whose machine must join again with an empty folder.
- A journal node that has never heard of a joined worker refuses it, so that worker cannot warn empty or outdated folders. A cluster that restarts before any worker has joined needs one with a certificate, which `init` always issues.
- The token of a removed node [lets no more in](bugs/a-removed-machine-joined-again.md), unless that node joined before semantics 7. Revoke such a token when you remove a machine that you distrust.
- A machine gets the settings of the journal node that let it in, once. Later changes are made in its own file. With an empty data folder, it knows only the journal nodes in that file.
- A restore under a new authority admits none of the old cluster's joined nodes.

## Second reading

A join that was killed nine times took one name. A removed node stayed out, also with empty data, and a join token was refused by nine other commands. Joined workers followed a restore that kept the folder and the addresses.

The Slurm example ran scripts under `sh` with Slurm's variables, but has not run under Slurm. Started twice with one task number, it ran two runners under one name, and a script was interrupted.
A joined node now locks a file beside its key, so the second stops with an error.
