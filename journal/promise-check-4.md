# The promise check for semantics 4

The [outside checker](promise-check.md) records what clients send and get while nodes fail under load, and judges that record. Whoever ran it wrote none of the product's changes.
[A patch](experiments/semantics-4-checker.patch) adds the `rules-*` scenarios for the promises that are new since `09fbddb7`. The other scenarios ran without the patch.

At `78745875` the standard set passed, 20 of 20, and so did the 10 new scenarios. At the earlier `581fc7b7`, **18 of 20** passed. Both failures were faults of the system, and are fixed. No run found a loss or a wrong answer.

| The new scenarios at `78745875` | Count |
|---|---|
| Replies that were owed and came; that were barred and did not | 23,400; 4,680 |
| Changes of a quota that were accepted; refused | 754; 290 |
| Control inputs that were held against their authors | 4,546 |
| Sessions that kept their device; that moved as allowed | 63; 31 |
| Replies, crossings, commands and ends that one worker did not let out | 43,599; 27,682; 2,748; 7 |
| The longest wait for such a reply once a second worker was back | 1.3 s |
| The slowest reply after a worker's loss: nine in `rules-spare`; one in `rules-selftest`, on busier cores | 10 ms; 59 ms, against 42 ms before |
| Reads of a lost job's id, which found no job | 1,200 |

## The promises

"Not checked" means not by this check, whatever the repository's own tests cover.

| Promise | Since `09fbddb7` | Checked by |
|---|---|---|
| Inputs are saved once, and survive crashes and a minority of bad disks; a minority refuses | The same | The standard set; S3 not checked |
| Replays, hashes, evidence and reruns agree | Loans are exact | The standard set; loans among several processes not checked |
| Delivery, answers and logs | The same | The standard set |
| Devices, time and containment | Stalls are refunded | The standard set; refunds and the grid's room not checked |
| A majority serves and mends itself; nodes can be replaced | The same | The standard set, `rules-drain` |
| A client hears the jobs that it wrote to or named, and the services that those called. It loses none of their replies, and hears no others. | Changed | `rules-mix-3`, `rules-replies`, `rules-partition-3`: a bare stream, `ReadReplies`, Go and Python, against the log |
| Rival, late and repeated changes get true verdicts | New | The same three: three callers race to raise one quota. Races for maintenance and settings not checked. |
| Every control input names who sent it, and for whom | New | The same three: acts, statuses and jobs' logs, against the sender. Evidence files not checked. |
| A session keeps its device, and outcomes name it | New | The same three: each session's device fails midway. Qiskit jobs, `settings` and `noisy` not checked. |
| Nothing leaves a job on one worker's word, and the job goes on with a second | Stronger | `rules-lone`: replies, crossings, commands and ends. Flipped bits and wrong checkpoints not checked. |
| One dead, paused or cut-off worker of three delays no job | New | `rules-spare`: no reply is 150 ms slower than the slowest just before. A worker that is short of cores not checked. |
| Empty folders found nothing | New | `rules-empty`: before the founding, after it, with an unspent right beside the archive, and with the archive unmounted |
| After a recovery every `client.json` works, and no id names another job | New | `rules-recover`: three recoveries from one disk, the last on an earlier clock. `rules-recover-archive`: three in a row. Only jobs and submissions run meanwhile. |
| A lineage that was given up can be restored; `--rewind`; returning nodes | New | Not checked |
| Old data replays, and running jobs survive the upgrade | A full stop | Not checked |
| The language and Qiskit, quotas' sums, large outages, overload, scale and access | Names, NaN and error bars | Not checked |

### What got weaker

None of the five promises did. These others did, or have a new limit:

- A job with one worker does nothing outwardly, where it used to go on. With two workers, either one's stall stops all jobs. That is [a proven limit](limits.md#one-copy-of-a-job).
- This upgrade takes a full stop, and has no way back but copies.
- A founding needs every journal node, the archive and one command.
- A client no longer hears its owner's other jobs unless it names them.
- A change can be refused although it has no rival, once in 8,192 changes. A retry is sure of its verdict only for 64 later changes.
- A session waits for its failed device, and a continuation measures again the tasks that changed hands.

Ids leap at random, so two recoveries from one disk can share an id, with a chance of about 2 in 10¹¹ for each job.

## What failed

| Run | Wrong | Cause | State |
|---|---|---|---|
| `corrupt-3` | The system | Two workers had no cache to damage. With exactly three workers, the first to arrive stored every shard's checkpoints and records, and no move evened that out. No promise was broken. | Fixed. Before the fix, one run passed with a checker that damaged only the caches that existed (‡). That change was dropped. |
| `member-3` | The system | `replace` and then `remove` failed for good, since the new node had been silent for a moment after a partition. `rules-drain` was written to show that at will. | Fixed |
| The first `rules-selftest` | The checker | It waited for health while nodes still had `--accept-loss`. It also demanded that some held command should run afterwards, though a command may miss its window. | It now follows the guide, and counts the commands that were sent. |
| `rules-spare` at `09fbddb7` | That release, as expected | A control: the slowest reply took 84 to 198 ms after each of nine losses of a worker. | At `581fc7b7`, 6 to 23 ms |

After the loss of a worker, readers of logs can still wait 1.1 s, as at `09fbddb7`. That matches the time for which a node waits for a worker's cache. Logs may lag, so it breaks no promise.

`rules-selftest` plants 25 errors in a clean record, at least one for each new check, and passes only if all are caught. `selftest` plants 36.

## Every run

Each cell has the seed, and in brackets the load of the 32 shared cores at the run's end. Up to three scenarios shared eight of them. A run passed unless it says otherwise.
Seeds were fresh, but for those marked †, which repeat a failed seed on its fix.

| Scenario | `09fbddb7` | `581fc7b7` | `10ffecc4` | `78745875` |
|---|---|---|---|---|
| **The standard set** | | | | |
| `mix-all-3` | | 306095438 (63) | | 205418939 (82) |
| `device-kills-stale` | | 392435972 (61) | | 686842415 (83) |
| `late-retry` | | 643642577 (74) | | 234630213 (83) |
| `replies` | | 78000879 (73) | | 281289718 (73) |
| `device-cut` | | 975574733 (73) | | 12967782 (71) |
| `device-one-clock` | | 967999823 (78) | | 746914621 (67) |
| `corrupt-3` | | 268644137 (82) **failed**; 771126629‡ (101) | 268644137† (80) | 1031725084 (62) |
| `archive-3` | | 488661248 (80) | | 387926888 (55) |
| `partition-5` | | 381510963 (85) | | 89435406 (55) |
| `reimage` | | 483107308 (83) | | 487104102 (54) |
| `crash-3` | | 333306634 (87) | | 198163204 (54) |
| `stale-3` | | 1067051047 (68) | | 602433933 (50) |
| `member-3` | | 581309626 (70) **failed** | 581309626† (88) | 111079418 (52) |
| `power-3` | | 202969384 (62) | | 533738733 (48) |
| `device-clocks-back` | | 542034996 (57) | | 712422551 (45) |
| `device-twin` | | 424623574 (61) | | 186773490 (40) |
| `full-3` | | 588936770 (62) | | 59451798 (40) |
| `selftest` | | 831852274 (56) | | 412246316 (32) |
| `selftest-real-loss` | | 212025986 (59) | | 252943051 (36) |
| `heavy-5-stale` | | 490298941 (55) | | 93853891 (28) |
| **The new rules** | | | | |
| `rules-drain` | | 864255212 (85) **failed** | 636564669 (80) | 276412451 (45) |
| `rules-empty` | | 499330263 (92) | 797518254 (95) | 551136946 (58) |
| `rules-lone` | | 229336177 (58) | | 668274566 (57) |
| `rules-mix-3` | | 189721147 (87) | | 666694573 (77) |
| `rules-partition-3` | | 238046991 (43) | | 598998754 (51) |
| `rules-recover` | | 317121113 (125) | | 234877343 (51) |
| `rules-recover-archive` | | 251365606 (113) | | 819868856 (80) |
| `rules-replies` | | 832974454 (59) | | 849078095 (57) |
| `rules-selftest` | | 2518483 (71) **failed**; 1026524826 (81) | | 695123708 (77) |
| `rules-spare` | 833681948 (96) **failed** | 1051459293 (124) | | 438904799 (17) |
| **Others** | | | | |
| `avail-half-cut` | | | 182635166 (104) | |
| `checkpoints-damage` | | | 364014795 (111) | |
| `device-control` | | | 1019021928 (63) | |
| `mix-5` | | | 1070054835 (95) | |
| `mix-member-3` | | | 664602009 (113) | |
| `rolling-3` | | | 621696574 (114) | |
| `stand-in-3` | | | 550030774 (103) | |
| `zombies-empty-cut` | | | 715505885 (109) | |

## Again at `3af02a59`

`69c8d857` changed how a recovery cuts lanes, so the check was repeated. Both recovery scenarios passed twice, with the default seed and a fresh one.
The standard set passed, 20 of 20, with fresh seeds and up to four scenarios on ten cores. No run failed.

The other eight `rules-*` scenarios were not run again. Whether any recovery met the very case that `69c8d857` fixes was not checked.

| Scenario | Seed (load) | Verdict |
|---|---|---|
| `rules-recover` | 1 (51); 785536529 (50) | Both passed |
| `rules-recover-archive` | 1 (63); 372086570 (122) | Both passed |
| `mix-all-3` | 608356776 (77) | Passed |
| `device-kills-stale` | 195081231 (76) | Passed |
| `late-retry` | 597836591 (80) | Passed |
| `replies` | 579436196 (82) | Passed |
| `device-cut` | 547775256 (69) | Passed |
| `device-one-clock` | 1014920253 (65) | Passed |
| `corrupt-3` | 424627030 (72) | Passed |
| `archive-3` | 939383548 (71) | Passed |
| `partition-5` | 349542348 (67) | Passed |
| `reimage` | 291567077 (65) | Passed |
| `crash-3` | 769388898 (67) | Passed |
| `stale-3` | 466889449 (64) | Passed |
| `member-3` | 834992623 (59) | Passed |
| `power-3` | 910509631 (59) | Passed |
| `device-clocks-back` | 867452443 (58) | Passed |
| `device-twin` | 482737577 (51) | Passed |
| `full-3` | 117543517 (44) | Passed |
| `selftest` | 730177239 (44) | Passed |
| `selftest-real-loss` | 269741703 (54) | Passed |
| `heavy-5-stale` | 733539789 (18) | Passed |
