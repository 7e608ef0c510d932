# The soak

Every other scenario undoes its faults, and ends within minutes. So none showed whether a cluster heals again and again without an operator, or what piles up meanwhile.

`reprise audit soak` starts six journal nodes and six workers in three zones, with `replace_after = "30s"`. In 30 minutes, five journal nodes and three workers are destroyed, as many spares join, and three times a zone fails for a minute.
A spare is registered with its zone, but nobody drains, removes or balances. The audit's usual checks and limits apply.

## Runs

All ran on two cores of a busy machine. The 13 nodes and the audit kept those over 95% busy, and routes stalled for up to 617 ms without any fault.

| Seed | Run | Outcome |
|---|---|---|
| 1 | A short trial | Stopped early. 24 readers of all logs took the cores, so the first fault came 27 s late. The soak now has one such reader. |
| 1 | 66 s, two losses and their spares | All checks passed. The longest stall was 473 ms. |
| 2 | A start of the whole | Stopped within a minute, to lower the load from 100 messages a second to 60 and leave out the proxies between nodes |
| 3 | **The whole**, with `--epoch 50ms --what-ifs 2` | **Nine checks passed, and `timing` and `access` failed.** |
| 4 | 132 s, three leaders lost | All checks passed. The longest stall was 344 ms. |

In the whole run, all 146,415 inputs were accounted for, no reply was lost, and the 2 million records replayed. Every lost machine was replaced unaided, and the lanes spread again after each zone returned.
With epochs of 50 ms, no command ran in a moved window, so the run says nothing about those.

| Fault | Longest route, ms |
|---|---|
| A journal node is lost | 260, 448, 189, 308, 622 |
| A worker is lost | 106, 44, 106 |
| Spares join | 89 to 122 |
| A zone is killed, frozen, killed | 827, 721, **2,177** |

**Timing.** The limit is 1 s. In the last fault, two lanes had a new leader only about 1.5 s after the fault began. Their old one had been judged slow just before.
We have not found the cause. [On idle cores](zones.md#measured) a killed zone costs under 0.1 s, but those clusters were two minutes old, so age is not ruled out.

**Access.** The audit's foreign agent starts from the founding layout, of which four nodes were gone. It was told to retry, and took that for the lane's answer.
It now retries, and still demands the refusal. No run since has lost as many founders, so that cure is unconfirmed.

## What grew

| | At 2 minutes | At 14 | At 28 |
|---|---|---|---|
| Memory of all nodes, MiB | 1,204 | 2,303 | 2,854 |
| Files, MiB, with no archive | 64 | 717 | 1,588 |
| Logs, KiB | 14 | 133 | 383 |

Memory had not levelled off. One journal node's live heap grew from 62 to 97 MB in 13 minutes, mostly in what looks like the log's cache of entries, which is bounded at 128 MiB. A worker's grew from 24 to 40 MB, in its cache of programs.
The peaks came as nodes filled new replicas, and rose with the history's length. The highest was 983 MiB, against the audit's limit of 1,024, so a longer soak may fail that.

Of 3,007 lines of log, 2,227 said "cannot reach peer": every node warned of every dead one twice a minute. That warning's pauses now double up to an hour.
"The other replicas can now restart without these" came 57 times, once for each replica of each lane that lost one, and did not repeat.
