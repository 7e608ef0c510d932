# Changing and watching a running cluster

## One step per request

A change such as "drain journal-2" takes seconds to hours, and the node that serves the request may be the one that goes.
So `ChangeTopology` surveys the lanes, computes one
step in a pure function (`internal/journal/reshape`), saves it with a compare-and-swap on the version, and says what is still
awaited. The CLI repeats it. Every request names an end state, so hedged and repeated ones are harmless, and the
simulator drives the same function. The control lane's leader takes a drain's steps by itself too, which is how it [replaces a silent node](repair.md).

The step is planned on the control leader's topology, not the gateway's. A node's founding topology took its semantics
version from the executable, so after an upgrade the next `add-lane` would have switched the version unasked. The
founding version is now in the file too, and the upgrade test adds a lane halfway.

## What a moving lane needed

Raft's side was there: add a learner, promote it, remove the old voter. Four things around it were not.

- **A leader that is leaving.** It kept the lead until the newcomer voted. But clock samples, lane reports and gateways go
  only to the wanted replicas, so seals and hashes would have waited for the whole copy. It now hands over at once.
- **Freeing the disk.** Compacting the lane to its last entry needs no new record. But a node that later took the lane back
  would have a snapshot that no archive segment ends at, and as leader would pass that hole on. So the log has a record
  that drops a lane. A node writes it three epochs after the leader stops listing it.
- **Founders that come back.** Founders with empty logs who hear only each other found the lane again, and after a drop they
  are empty on purpose. We thought of forbidding a return. Instead the topology marks a lane as moved, and its replicas
  then never start from nothing. `TestFoundersThatHaveLeftDoNotBeginTheLaneAgain` fails without the mark.
- **A leaver that loses its disk.** Its peers wait to hear from it after a power cut, and it had no reason to run the lane.
  The topology names the last leaver, which starts an empty replica until it is let go.

## Who is there

Workers do not listen, and most talk to few journal nodes, so they cannot be asked. Each node sends its status to the
control replicas every 2 s. The answer carries a newer topology, or the news that the node is removed. Journal nodes are
asked directly, since their status is most wanted when there is no majority.

Certificates are refused by a list in the topology. A revocation list in TLS would not end open connections, and would
need the authority's key on a node.

A leader's view of its peers is half a second old, and a worker's status up to five. So `may-stop` trusts neither: it
asks each journal node, and waits until an epoch that began afterwards is verified.

## What the runs found

| Run | Result |
|---|---|
| 200 simulated seeds with an operator among the faults | 2 made no progress. Lane 0 had moved to three other nodes, and the simulated client, like the agent, never asked for the topology. Agents now ask each second. |
| 2,000 such seeds afterwards | No violation. |
| All three journal nodes replaced under a light load, one of them dead | Every message delivered once and in order; the longest wait for an acknowledgement 58 and 61 ms in two runs. |
| Rolling upgrade to a build with semantics 2, same load | Longest wait 121 ms. |
| `corvane.json` for 35 s, with a lane and a worker added, a worker and a journal node replaced, and then a rolling restart | The first run failed. Peers refused the removed node's reads of history as unauthenticated, and in the 2 s before it stopped it passed that final code to a client. With `unavailable`, all six checks pass. Replacing the worker took 17 s and the journal node 11 s. The longest route took 385 ms, on 32 cores with a load average over 50. |

In the last run the clock ended during the restarts. We have not timed a move of an hour's log, which is about 100 GB.

## The scrub

Damage in old segments was found only by a read. Two disks could then lose the same entry years apart. The scrub just
reads every entry through the usual path, which already fetches what it cannot read. Checking files in the log's own
package would be faster, but would be a second way to decide what is damaged. At 8 MiB/s it does not keep up with
Corvane's 27 MB/s, and need not: what is compacted has been read back from the archive.

## Three replica tests, looked at again

Each had been changed after it failed. The first and the last have since been restored, and the system fixed under them:
[stale-disks.md](stale-disks.md#wiped-or-merely-behind-by-everything). These were the findings before that.

| Change | Finding |
|---|---|
| Chaos counts a never-written disk as stale | **Weaker, and it hides a real limit.** Under the old rule 1 seed of 1,500 fails (655; seed 2367 no longer does). One replica has never got an entry, a second is wiped, and the lane refuses to start though only one disk was lost. Nothing is lost. On disk this is the same as two wipes, so going on by itself would give up detecting those. We kept the limit at first. |
| The repair test damages fixed offsets | **Stricter in its assertion, narrower in its damage.** The random flips pass on 300 seeds of 300; in 17, node 1 needed no patch, which the old assertion took for a failure. The random version is back beside it. |
| Replacement settles before the power cut | **Weaker.** Cut at the instant that the leader applies the last removal, 300 seeds of 300 wait for the node that has just left: no disk has the new commit index yet. That is the cold-start rule at work, and is safe. It would have been a real fault had we deleted the lane or removed the node at that instant, so both now wait for later epochs. A new test cuts the power there. |

## What a change waits for

- `may-stop` waits for a [lease](repair.md#leases), and until the other replicas are current, run their grids and hold their checkpoints, one of them has each lane's history, and each of a worker's lanes has two other workers that are not slow.
- A replica that is up leaves a lane only once the remaining replicas have the lane's history. So while the archive is down, one replica of a lane can move, and the next waits. A lane's only replica waits at once.

## Fine points of running a cluster

- An idle cluster waits longer than `checkpoint_every`. A checkpoint comes early for a busy cluster with little state, or [a worker that must catch up](catching-up.md).
- `cluster lost` must work without a leader, so its act is saved once lane 0 serves again. The command waits for that. Until then, [every node that heeds it keeps the act on its disk](bugs/a-declaration-died-with-its-node.md).
- Maintenance can be set for a provider or a device. A later change for one device overrides its provider's. If two operators change one thing at once, one command fails and changes nothing.
- A node with an empty disk cannot tell which tokens have been revoked, so it takes none until it has reached other journal nodes.
- A new replica reads its lane's history from the archive. So while the archive is down, a move that would endanger that history waits, and says why. A node that is down can always be replaced.
- A journal node that leads several heavy lanes hands one on.
- A copy of `client.json` from before the founding loses its right when a `reprise` command reaches the cluster with it, or finds the founding noted in the user's `~/.config/reprise/founded/`. Otherwise it can found a second cluster, if the archive and the folders of all journal nodes and running workers are empty. Workers that joined by token do not count.
- `add-worker` and `add-agent` ask the cluster for an unused name, which makes an older copy of the folder safe. Before the founding, they need `--offline`.
- Commands may run at once in one folder, since they lock it. On a network file system, they must run from one machine.
- `reprise up` founds only a cluster whose folder it has created. All founders must see the same archive. If a node has a history, the right to found is given up, and if the archive has one, the founding fails. If a data folder is lost during a founding, begin again with `init`.
- A node without a zone is used last, and counts as lost with any zone. The loss that `reprise cluster` says it would survive leaves out agents and runners. `reprise node --zone` overrides the cluster's record. A restore keeps zones if it keeps the folder and the addresses, and needs a `balance` afterwards.
- A journal node that has missed the revocation of a token or key honours it until the node reaches the archive, or a journal node that knows. Meanwhile an operator's token gets the node's status, and `cluster lost` if a majority has missed the revocation. A journal node's key can read the node's journal.
- A provider's maintenance also covers devices that it offers later.
- `replace` needs another address than the old node's. A rebuilt machine starts with an empty folder instead.
- Jobs stall while lane 0 grows from a single replica.
- To start unaided with a replica missing, four or six replicas also need a worker, and every other journal node that is not removed.
- [The number of lanes follows the load](lanes-by-load.md#the-rule). Give `init` each zone's largest machines first, since they run the grid and lead the lanes.
- New jobs avoid heavy lanes, and lanes that have been silent for 1.5 s, so job numbers may skip. A lane keeps to three workers until it needs more, so others may stand idle.
- Nodes on loopback get at least 2 GiB each, and workers get the larger parts: on 128 GiB, eight nodes hold 4 GiB of live data. Journal nodes' bounds follow the node that leads the control lane, and the grid's room is half of its memory.
- Jobs that take turns on a worker's disk leave 2 GiB free. `df` shows their files, and `du` does not.
- A journal node reads jobs' files at four times `files_mib_per_second`.
- `files_mib` leaves out files that are only in the archive. Files also take about 1 KiB of a journal node's memory each, up to a quarter of it. An archive takes 200 files a second of each researcher, or 10 of one who has put it behind.
- A node whose `reprise.toml` differs in the founding's settings from its folder, or from most journal nodes, stops and names both.
- A runner with a package index offers the environment `NAME+packages` too. It cannot count a script's pipes, sockets and System V memory.
- A node that has not heard from a majority for 3 s ends every call, which is how a revocation takes effect in that time. `reprise acts` does not list who sent messages.
- While the identity provider gives no answer, or 408, 429 or 5xx, logins make no tokens, schedules, shares or quotas. When a login ends, `reprise run` is interrupted until its owner logs in and resumes it.
- A *problem* is work that is failing or has not advanced for 5 s. A *warning*, such as a slow worker, does not hold up `cluster wait`. A worker or agent that has run is missed until it is removed. `kill -USR1 PID` makes a node write profiles to its data folder.
- Repair holds back while several nodes that make up a third of the journal nodes are silent. A node that returns after its repair becomes the spare.
- An agent that starts without `--standby` drains the active one, which becomes the standby. A drained process stays as a standby until it is stopped, and for 30 minutes `may-stop` answers for that one. Drains and standbys need `finalize`.
- Before `finalize`, a recovery keeps the old rules, and so does a restore with the cluster's own folder. An old node that starts after it stops, or gets no work. After an upgrade from one of the first two releases, add each provider's maintenance again, so that it covers new devices too.
- In a data folder, `recovered/` is the log that a recovery has built, which the next start installs. `witness.spare` keeps 64 KiB, so that a witness can save on a full disk; it may be deleted. A node that has `restore-unfinished` and no journal does not start. In a folder from `reprise up`, `started` says that it has run.

## Fine points of recovery

- A restart beside a dead journal machine that leaves a lane without a majority usually needs nothing. With workers left on only two machines, or three for five replicas, the lanes may wait for `cluster lost`. That command waits for up to three of the first workers, and holds back if they know of an input that the other logs lack.
- A node that gives up entries in a recovery keeps its old log in `wal-before-recovery-*`, which needs hard links and may be deleted. Until a node has read the archive's word on lost `unshare`s, it shows earlier jobs only to their owners and to operators.
- If only data lanes lost entries, only their jobs are set back. Otherwise all are, even if no loss shows.
- A majority of the nodes of a restore's source, or of a rival recovery, can still serve. A horizon also covers the ancestors of which nothing was given up, so restore their descendant. Moves of the horizon outlast a rewind.
- A journal node warns when its disk will fill in four days. Under 4 GiB it drops all that is archived, and under 64 MiB it takes no more entries, so that it can still compact. `reprise cancel` works on full disks, unless another program has taken the last byte.
- If the whole cluster is one paused machine, windows run late, and are not refunded.
- An archive that is lost within `keep_local` of its beginning can be replaced: set `archive` to a new location, and restart the journal nodes. A folder archive keeps a 32nd of its disk free, at most 256 MiB, so that the horizon can move when it is full.
- Deleting behind the horizon resumes after a crash, and `reprise cluster` says if it is stuck. Tokens, revocations and request ids are never deleted. After a restore, `horizon keep` resumes after a day, or a sixteenth of its period if that is less.
- A restore adds any lanes that the configuration lacks. Workers and agents may keep their folders. It refuses the old credentials if a founding journal node was removed, since that node's key would be valid again.
