# The soak

Every other scenario undoes its faults, and ends within minutes. So none showed whether a cluster heals again and again without an operator, or what piles up meanwhile.

`reprise audit soak` starts six journal nodes and six workers in three zones, with `replace_after = "30s"`. In 30 minutes, five journal nodes and three workers are destroyed, as many spares join, and three times a zone fails for a minute.
A spare is registered with its zone, but nobody drains, removes or balances. The audit's usual checks and limits apply.

## Runs

All ran on a busy machine, the first five on two cores, and the others on four. The 13 nodes and the audit kept two over 95% busy, and routes stalled for up to 617 ms without any fault.

| Seed | Run | Outcome |
|---|---|---|
| 1 | A short trial | Stopped early. 24 readers of all logs took the cores, so the first fault came 27 s late. The soak now has one such reader. |
| 1 | 66 s, two losses and their spares | All checks passed. The longest stall was 473 ms. |
| 2 | A start of the whole | Stopped within a minute, to lower the load from 100 messages a second to 60 and leave out the proxies between nodes |
| 3 | **The whole**, with `--epoch 50ms --what-ifs 2` | **Nine checks passed, and `timing` and `access` failed.** |
| 4 | 132 s, three leaders lost | All checks passed. The longest stall was 344 ms. |
| 3 | The whole again, before the fixes below | **Seven checks passed.** `timing` failed with 1,045 ms, while other work had the machine's load above 500. `access` and `recovery` failed for the lost lane, and `answers` for the audit's addresses. |
| 3 | All 16 faults in 23 minutes, with only the fix of probes | **Eight checks passed**, `timing` among them. `access`, `recovery` and `answers` failed as in the run before. |
| 3 | The whole, at e285da47, with all the fixes | Stopped at a joining of spares, while another process took all of the machine's memory |
| 3 | **The same again** | **Nine checks passed.** `timing` failed with 2,401 ms for a lost leader, while the machine's disk took 2 s to sync, and with 1,873 ms for a frozen zone, which is untraced. `limits` failed, as two nodes peaked at 1,047 and 1,094 MiB, where 1,024 is allowed. |

One whole run has passed all eleven checks: seed 3 at a26a5a77, on six cores of a busy machine, with its folders in memory. Its longest stall at a fault was 696 ms, one of 2,424 ms came between faults and is not traced, and the largest node held 579 MiB. None has passed on a shared disk. In the two runs before e285da47, we moved a replica by hand after the load had ended, so that the audit could finish. Busy nodes have since been given [more room for garbage](where-routes-wait.md), which no soak has had.

Each run of the whole accounted for some 146,000 inputs, lost no reply, and replayed its 2 million records. Every lost machine was replaced unaided, and the lanes spread again after each zone returned.
With epochs of 50 ms, no command ran in a moved window, so the runs say nothing about those.

| Longest route, ms | Two cores | Four cores | Four, with small probes |
|---|---|---|---|
| A journal node is lost | 260, 448, 189, 308, 622 | **1,045**, 54, 70, 260, 292 | 26, 34, 59, 334, 73 |
| A worker is lost | 106, 44, 106 | 16, 28, 14 | 11, 16, 3 |
| Spares join | 89 to 122 | 15 to 97 | 24 to 84 |
| A zone is killed, frozen, killed | 827, 721, **2,177** | 206, 390, 86 | 222, 242, 91 |

## With the load put back

These three whole runs of seed 3 had 100 messages a second, the proxies, and epochs of 10 ms. Each had cores of its own, but shared its disk with other work, which had the machine's load at 150 to 450. **None passed.**

| At | Cores | Checks passed | Largest node, MiB | Routes over 1 s, in ms |
|---|---|---|---|---|
| f955fd4e | 6 | 9 of 11 | **1,196** | 2,762 as spares joined |
| The same, with 3ab167b3's change | 6 | 10 | 1,012 | 1,081 for a frozen zone, and 3,626 for a killed one |
| b494349e | 8 | 10 | 602 | 2,938 and 3,545 for killed zones |

Nodes were profiled during the first two. [Their memory](bugs/a-new-replica-passed-its-memory.md) is mended, and over 26,000 commands ran in moved windows in each.

- **2,762 ms** held one session's replies from one lane, from the moment at which the topology changed. The actor that relays replies also synced the topology's file, on the thread that read a link. It no longer does.
- **2,938 ms** lay in a stretch of slow commits that began before the zone was killed. The shared disk is the likely cause, but was not measured.
- **3,626 ms** held all sessions while a returned zone's three replicas caught up. They have since been [paced](background-work.md), which no soak has had.
- **3,545 ms** held one session's reply, though its message was acknowledged at once, while new replicas caught up. It is not traced, and neither is the 1,081 ms.

A later whole run **passed all eleven checks** on a shared disk: the fresh seed 1031859727, just before 572fd601, on six cores of a busy machine. Its longest stall at a fault was 591 ms, and the largest node held 814 MiB.
One stall of 1,202 ms came in the first half minute, with no fault, and is not traced. The aim is three fresh seeds. [Of three more](promise-check-13.md), one passed whole, one passed at half the length, and one failed by a fault of the audit.

## What failed

**The stall of 2,177 ms** came 76 s after its zone was killed; the kill itself cost 0.1 s. The zone had returned, and three new replicas each read 28 minutes of history at once. That took both cores, and the control lane changed its leader six times in 7 s.
On four cores, the same fault cost 86 ms. Nothing paced a new replica then.

**A lost lane.** The audit's foreign agent knows only the founders. A producer asked for the topology after a stall of 1 s, but a request ends after 1 s, so one that had only requests never asked. It now asks when a request finds no majority.
Real agents and gateways also ask by themselves. Our first cure, to retry, had changed nothing.

**The audit's addresses** were those of the founders, none of which still held the control lane. It now also reads through the nodes that have joined.

## What grew

| Memory in MiB: all nodes, and the largest | At the 1st fault | 8th | 11th, after the thaw | 16th | Peak of one node |
|---|---|---|---|---|---|
| Two cores | 1,204, 154 | 2,303, 401 | 3,390, 470 | 2,854, 445 | 983 |
| Four cores | 1,129, 148 | 2,182, 353 | 2,824, 704 | 2,668, 623 | 944 |
| Four, with small probes | 1,165, 161 | 2,020, 349 | 2,250, 365 | 2,297, 492 | 757 |

Heap profiles showed three causes.

- **Probes.** A node that thaws answers a minute's heartbeats at once, and a new leader sent it the same megabyte for each. Two leaders grew by 290 and 340 MiB within 10 s. Such a probe now has at most 1 KiB, or one entry. In the simulator, catching up takes 1.1 times the missed bytes, and took 3.3 times.
- **Old checkpoints.** A new replica's grid saves each checkpoint that it passes, and a pending timer kept each alive. In one trial each, taking over the control lane raised a node's peak by 219 MiB before the fix, and by 55 MiB after. A wiped replica, which starts differently, gained nothing in three trials each.
- **Bounded caches fill.** Most of a journal node's live 130 MB is the log's cache of entries, which stops at 128 MiB. The collector lets that triple. A worker's 15 to 37 MB is mostly its cache of programs.

Without an archive, the log's index also grows with the history, by about 7 MB in 20 minutes, and the files grow to 1.6 GB.

Of the first run's 3,007 lines of log, 2,227 said "cannot reach peer". That warning's pauses now double up to an hour, and the second run's logs had 149 KiB instead of 383.
