# The record again, with swaps and long outages

Whoever ran these (a model) wrote none of the product. Clients recorded what they sent and got back while real nodes failed under load.
**No run showed a loss, a repeated or reordered message, a command that ran twice or a replay that differed.** One found a needless failure of a resume. In one, the last release began commands 80 ms early, which is not explained.

Up to five clusters shared seven cores, on a machine of 32 at a load of about 130 to 580. All data was in memory. So the runs say nothing of speed, or of real syncs.

## The runs

Of 90 runs, 81 passed. They had 3,188,991 acknowledged messages to ledgers, 572,482 commands and 982 replays. Each had a fresh seed, but for three that repeated a seed with a mended checker.
The standard set ran whole, on the [ported](experiments/ported-seventh-semantics-checker.patch) checker, and only `corrupt-3` failed. Overload, `cross-*` and `booked-*` had the [patch for crossings](experiments/crossings-checker.patch), which waits longer and replays less. [Another](experiments/swaps-checker.patch) adds three kinds of scenario:

- `swaps-*` move one replica after another, and strike once the leader lists both it and its successor as voters: 50 times in all. They lose both, or the leader, or all nodes; split the voters; wipe or roll back a disk; or ask for the move back.
- `long-outage` keeps a data lane down for a minute while other nodes fail, and fails them again as it returns.
- `ailing` fills a leader's disk, or keeps killing it, until its replicas have moved. All four did.

| Commit | Passed († with crossings and bursts added) |
|---|---|
| 43f3c1e0 | 18 of the standard set, `upgrade-mix-3`, `mix-member-3`, `swaps-archive`, `long-outage`, `study-repair`, `study-zones`, `study-full`, `years-disaster`, `overload-3`, `standby-harsh`, `users-runners` |
| 04755db3 | `heavy-5-stale`, `upgrade-power-3`, `upgrade-mix-5`, `member-abandon`, `mix-member-5`, `avail-mid-replace`, `checkpoints-moves`, `swaps-5`, `ailing`, `zombies`, `rules-drain`, `rules-recover`, `rules-recover-archive`, `booked-restore`, `booked-recover`, `years-horizon`, `study-power-4`, `study-mix-3`, `cross-3`, `overload-spread`, `standby-gentle`, `device-clocks`, `device-control`, `users-runners-mix` |
| 126d1cfa | `upgrade-mix-3`, `cross-upgrade`, `swaps-3`†, `long-outage`†, `study-dead-lane`, `study-sweeps`, `corrupt-5`, `full-5`, `stale-5`, `mix-spread`, `zombies-empty-cut`, `avail-half-cut`, `overload-kit`, `device-kills`, `device-power`, `rules-mix-3`, `years-plans`, `years-signon` |
| 159270b4 | `upgrade-users`, `mix-all-3`, `crash-3`, `rolling-3`, `avail-5-restarts`, `overload-3`, `overload-stale`, `device-clocks-stale`, `rules-lone`, `years-join` |

## The failures

| Run | Seen | Cause |
|---|---|---|
| `upgrade-users`, 04755db3, seed 416258538 | `state`: a job succeeded, but its resume exited with 1. | **The product.** See below. |
| `upgrade-mix-3`, 159270b4, seed 253568191 | `window`: within 1.2 s, six commands began before their windows, most by 69 to 81 ms. The limit is 50. | **Not traced.** Every node still ran 00ee13eb, no clock was skewed, and lane 0 had its first leader. The agent's clock code has hardly changed since, so this release may do it too. |
| `overload-upgrade`, 04755db3, seed 516597501 | `repeat`: a repeat of an accepted submission was refused a turn. | **The last release's known bug.** The node and lane 0's leader both ran 00ee13eb. |
| `users-devices`, 126d1cfa, seed 998482499 | `recovery`: two scripts ended 18 s after the deadline. The other failures follow from that, as their messages were judged as a ledger's. | **The checker's folder, and a known cost.** Scripts ran beside 360 MB of the nodes' changing data, so steps ran again, and resumes were slow. In folders of their own they ended in time. |
| The same seed, 159270b4 | `charge`: a project paid for 53 s, and its commands ran for 61. | **The checker**, which counted 31 s in which it had paused the agent. Less those, the same record passes. |
| `study-dead-lane`, 43f3c1e0, seed 289579208 | `delivery`: three messages came up to 11 epochs after the one acknowledged. | **The checker**, which does not know of brakes. The journal has one on that service, from its lane's outage, and then its release. This check is unchanged, so it can recur. |
| `corrupt-3`, 43f3c1e0, seed 519851195 | `readable`: a node was "rebuilding its index". | **The checker.** It asks for hashes by a call to one replica, which is documented to refuse when behind. The product's readers go on to another. It now waits 15 s, which no later run needed. |
| `swaps-3`, 43f3c1e0, seed 615829899 | `available` | **The new scenario**, whose two victims were a majority of the other lane. |
| `upgrade-users`, 159270b4, seed 416258538 | `finalize` was not refused. | **The patch for crossings**, under which `upgrade-*` never started the old release. Mended, it passed. |

### A neighbour's file

If another program rewrites a file in the script's folder during a step, and again while a later job runs there, the first job's resume exits with 1 and asks to "merge the two". Neither script need write anything. No file is harmed.
`weighRestored` takes the file for the later job's, since that was running when it changed. A small case showed it twice on 126d1cfa and once on d04e8989. It was clear on 00ee13eb, without the later job, and without the write during the step.

The new patch gives each script a folder of its own, so it no longer meets this. The checker without it does.

## Not judged

- Commits after 159270b4. Of the standard set, most ran only on the first commit.
- About half of the `all` set, with the self-tests of `rules`, `users` and `study`. Scale, speed, S3 and the web page.
- Lists of circuits, vendors' backends, and scripts that write files.
- Whether each fault in `swaps-*` fell inside the joint state, which may have ended just before it. Swaps through power cuts, or before `finalize`.
- Hung disks, the removal of a spare after a week, outages of over 70 s, a restore with `--no-copy`, and copies that disagree.
