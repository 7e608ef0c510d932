# The promise check for the horizon, restores, plans, sign-on and joining

The [outside checker](promise-check.md) records what clients send and get while nodes fail under load, and judges that record. Whoever ran it wrote none of the product.
[Its patch](experiments/semantics-4-checker.patch) had the `rules-*`, `users-*` and `study-*` scenarios of [the last check](promise-check-6.md), and now adds five `years-*`.

Of 108 runs, 20 [failed](#what-failed). Three showed faults in the product: two are fixed, and the third is now a stated limit. No run lost an acknowledged input.
The standard set ran without the patch and without `heavy-5-stale`, and passed 19 of 19. Of the unpatched checker's 76 scenarios, 74 ran, as did 2 of the 8 `users-*` and 3 of the 9 `study-*`. The machine had no time for the rest.

## The new promises

"Not checked" means not by this check, whatever the repository's own tests cover. Each new scenario plants errors in its own record, 42 in all and at least one for each new check, and passes only if all are caught.
Every earlier check also judges each new scenario. So that they can, a client copies the log ahead of the horizon.

| Promise | Checked by |
|---|---|
| The horizon never goes back, or further than was asked, and bears the chain's hash. A dry run lists what would expire, and moves nothing. | `horizon`, `hash`, `dry-run`. It moves every few seconds, while its collector is killed and disks are emptied, rolled back or damaged. |
| A running job, and one whose hold was acknowledged, keeps its log, replay, source and files. An array's hold covers its members. | `held`, `telemetry`, `replay`, `evidence`. Holds race with moves, and jobs share files. Ended jobs are read again after four disks are emptied, and after a restore. |
| Any other job says that it expired, once the horizon has passed it and no sooner. A released one does so at once. | `expiry` |
| A retention moves the horizon unaided, and expired files leave the archive. | `collected`, by searching the archive for their bytes |
| Request ids and messages' numbers outlive the horizon. | `saved`, with 340 old requests sent again |
| A disaster loses at most 10 s of inputs, also with a replica down, and the restored cluster shows the old log. | `disaster`. The longest loss was 5.7 s. |
| An archive that lacks a segment needs `--partial`, which keeps the history on both sides. | `partial`. A query of the hole must fail, and not come back short. |
| Each item of an array is tried until it succeeds or has no tries left, within `at_once`. A retry runs only what is missing, and cancelling reaches the members. | `array` |
| A dependent starts after its sources, with just their results, or is refused. Its evidence verifies. | `dependent`, `evidence` |
| Each time of a schedule starts one job, or is counted as missed. After an outage only the latest is made up. | `schedule`. The leader, all journal nodes or all workers are killed within 40 ms of a time, and the cluster is down over six times. |
| A mitigated result can be analysed again without device time. | `reanalyse`, from another process with every agent dead, and against the line through two points |
| A login works at every node, is renewed as it is used, and lasts through its provider's outage. | `valid`, `login`, with a lifetime of 4 s and a grace of 8 s. The provider is the checker's own, and accepts a spent refresh token. |
| A token ends at its expiry, or within 3 s of a logout or revocation, with its open streams. Its jobs go on. | `ended`, `outlive` |
| A maintainer reads no job. | `role`, through 11 methods |
| `reprise acts` lists who did what. Gateways log reads of others' jobs, and refusals. | `acts`, for submissions, tokens, logins and revocations |
| A machine that joins gets one name, even if it is interrupted, and outlives its token. Ended tokens and removed keys are refused. | `join`, and `available` with only joined workers up |
| A removed journal machine's disk is useless. | `sealed`: it has neither key in the clear, and started again, it answers no client. Nobody tried to break the sealing. |
| Repairs and restores hardly slow with age; an array of 10,000 is accepted in a second; the targets for separate machines | Not checked: these histories are a minute old, on one busy machine. |
| S3; that segments and checkpoints leave the archive; revocations behind the horizon; a recovery with a horizon; plans after a loss | Not checked |
| Scripts as members; faults' scopes and holds across dependencies; daylight saving; twirling and Cirq | Not checked |
| Logins by browser or from Python; projects from groups; `--free-name`; runners that join; renewal of joined nodes' keys | Not checked |

## What failed

| Run | Wrong | Cause | Change |
|---|---|---|---|
| `years-horizon` at `dad1a533` | **The product** | A node restarted with truncated files while the horizon moved. Its indexes then waited for expired segments, and had not recovered after 40 s. | Indexes pass over expired segments ([horizon](horizon.md#second-reading)). The same seed then recovered. |
| The same seed at `b50ac74b` | **The product** | A message reached a held job four epochs after its end, and was rejected. Once the horizon had passed, the job's log lacked that record, and did not say so. | **Not fixed.** The manual now states the [limit](horizon.md#limits), and the checker excuses just such records. |
| `study-mix-3` at `dad1a533` | **The product** | A node that was cut off called an acknowledged file missing, as the file moved to the archive during its search. | [The archive is asked last](bugs/file-missed-between-nodes-and-archive.md). |
| Those two `years-horizon`, again | The checker | The first judged a search of the archive that it had never made. The second lacked the `--yes` that `horizon keep` had come to need. | Both are mended. |
| The first `years-horizon` | The checker | It expected a job's replay to cover rejections after the job's end. | It stops at that end. The saved record then passes. |
| The first `years-signon` | The checker | It listed acts at once after making two tokens. Like any query, the list has only verified records. | It waits for verification. |
| The first `years-join` | The checker | It read a key from the operator's folder after `remove` had deleted it. | It copies the folder first. |
| `checkpoints-wipes`, `-moves`, `-damage` and `reimage-later` at `dad1a533` | The machine | An unrelated process held 110 of its 125 GB, and these runs took over 500 s. | That process ended. |
| `mix-member-5`, `avail-5-restarts`, `avail-5-power`, `rolling-3`, `rolling-5`, `full-5`, `power-5` and `archive-5` at `a953c0f0`; the next `rolling-3` | Probably the machine | Each passed a time limit during one of two spells in which other work filled the disk's queue. Commits took up to 2.8 s, and the load was over 300. | Each ran again after its spell, with the same limits. |
| `avail-5-power` at `a94c338a` | A known limit | Five replicas [wait for `cluster lost`](bugs/waiting-for-a-lost-machine.md). Only `available` failed. | None |

## Changes to earlier checks

| Change | Why it is as strict |
|---|---|
| The last reading of the log and hashes begins after the horizon, and is joined to the copy. | The horizon is 0 in every earlier scenario. |
| A job's own chain stops at its end. | It does so only for the ended jobs that `years-horizon` reads. |
| The log of such a job may lack rejections that lie after its end and behind the horizon. | **It is looser**, by just the stated limit. A planted loss of an earlier record is still caught. |

## Second reading

A reader compared each test and check that changed since `811417a5` with its earlier form, read the last fixes, and ran none of them.

| Change | Verdict |
|---|---|
| The first two changes above | As strict in every earlier scenario |
| The excused rejections | Looser, by the stated limit. The promise was narrowed after the product failed it. |
| `TestTheArchiveStopsAnOldCopyOfAGrownClustersFounder` hides later segments. | The test was wrong. A copy that finds later segments waits instead of exiting, as it did before, and `internal/node/old_folders_test.go` tests that. The word of growth must now stop the copy alone. |
| The outside case of a data lane that lost two disks waits up to 60 s for leaders before its restarts. | Its verdict is unchanged, and a stalled lane still fails it. |
| The garbage collector's tests | Two left with their mechanisms. Another allocates half as fast over a period twice as long, and expects the same goal. |
| Containment excuses late heirs, and the simulator replays no job that never ran. | Both follow the new rules. An heir is compared until its entry into the scope is logged. |
| All other changed tests | As strict. No mark skips a test without `-short`. |
| `9fb465d2`, `a43f2a67`, `c4862050`, `01c78de1`, `b31bbf5b`, `48d03125` and `8bec53f9` | No fault found |
| `3657c97b` | No fault found in the product. It left the gateway's test cluster with a collector that has no source, which a move now needs. |
| `b50ac74b` | No loss found. A recovery that cannot read the horizon's record skips its check for expired segments, and may then archive nothing. |

## The repeat

At `03c025ff`, the sets `standard`, `users`, `study` and `years` ran with fresh seeds, and `heavy-5-stale` ran twice. Of those 43 runs, 41 passed.

- `years-disaster` found that [a partial restore was never healthy](bugs/a-partial-restore-was-never-healthy.md). With the fix, the same seed passed.
- `users-mix-3` tried to damage a disk that it had wiped half a second before, and found no file. That is the checker's fault, and it found no other. A fresh seed passed.

After the last change to the product, `6271ad58`, all 42 passed with fresh seeds. The simulator [did not](bugs/five-fresh-seeds-break-promises.md).

| `reprise audit`, on a busy machine | At `03c025ff` | At `6271ad58` |
|---|---|---|
| `outage` | Passed | |
| `telemetry` | **Failed** its limit on memory | Passed the same seed |
| `hostile` | **Failed** its limit on memory | **Failed** `timing` with seed 4210605206: up to 606 ms, where 200 is allowed |
| `nodes`, `members`, `zones`, `disks`, `memory` | | Passed |

## Every run

Every seed was fresh, but for the one that was repeated on its fix. `mix-*` used the patch, except `mix-all-3`. Load is that of the 32 shared cores at the run's end. A scenario had one to two cores, and `GOMAXPROCS=2`. A failed scenario ran again only after the change above.

| Commit | Scenario | Seed | Load | Result |
|---|---|---|---|---|
| `5cd54b3f` | `device-kills-stale` | 744566412 | 81 | Passed |
| `5cd54b3f` | `mix-all-3` | 730436856 | 81 | Passed |
| `5cd54b3f` | `replies` | 646902688 | 106 | Passed |
| `5cd54b3f` | `late-retry` | 533971759 | 110 | Passed |
| `5cd54b3f` | `years-horizon` | 300060626 | 100 | **Failed** |
| `5cd54b3f` | `device-cut` | 125402612 | 96 | Passed |
| `5cd54b3f` | `years-disaster` | 297023410 | 87 | Passed |
| `5cd54b3f` | `device-one-clock` | 451042087 | 86 | Passed |
| `5cd54b3f` | `corrupt-3` | 43688434 | 86 | Passed |
| `5cd54b3f` | `years-plans` | 1008754454 | 79 | Passed |
| `5cd54b3f` | `partition-5` | 468086809 | 70 | Passed |
| `5cd54b3f` | `archive-3` | 236063607 | 68 | Passed |
| `5cd54b3f` | `years-signon` | 231035513 | 64 | **Failed** |
| `5cd54b3f` | `years-join` | 163450741 | 89 | **Failed** |
| `5cd54b3f` | `crash-3` | 92490354 | 87 | Passed |
| `5cd54b3f` | `reimage` | 318209846 | 82 | Passed |
| `5cd54b3f` | `stale-3` | 562318410 | 101 | Passed |
| `c4aca503` | `years-join` | 935796892 | 97 | Passed |
| `5cd54b3f` | `member-3` | 563312191 | 96 | Passed |
| `c4aca503` | `years-signon` | 984989435 | 95 | Passed |
| `5cd54b3f` | `power-3` | 967370507 | 95 | Passed |
| `5cd54b3f` | `device-clocks-back` | 804363588 | 83 | Passed |
| `5cd54b3f` | `device-twin` | 889048455 | 93 | Passed |
| `5cd54b3f` | `full-3` | 440688896 | 94 | Passed |
| `5cd54b3f` | `selftest-real-loss` | 705517731 | 104 | Passed |
| `5cd54b3f` | `selftest` | 442331158 | 101 | Passed |
| `dad1a533` | `years-horizon` | 403238548 | 109 | **Failed** |
| `dad1a533` | `study-mix-3` | 912923239 | 109 | **Failed** |
| `dad1a533` | `slow-3` | 1012974827 | 100 | Passed |
| `dad1a533` | `mix-all-5` | 11656102 | 100 | Passed |
| `dad1a533` | `checkpoints-moves-archive` | 314435044 | 137 | Passed |
| `dad1a533` | `checkpoints-gone-archive` | 57845149 | 137 | Passed |
| `dad1a533` | `checkpoints-gone` | 702830617 | 137 | Passed |
| `dad1a533` | `checkpoints-wipes` | 823939111 | 373 | **Failed** |
| `dad1a533` | `checkpoints-moves` | 312864042 | 373 | **Failed** |
| `dad1a533` | `checkpoints-damage` | 5332958 | 373 | **Failed** |
| `dad1a533` | `reimage-later` | 252643173 | 373 | **Failed** |
| `dad1a533` | `member-abandon` | 995170610 | 258 | Passed |
| `dad1a533` | `corrupt-catalog` | 720457346 | 250 | Passed |
| `dad1a533` | `zombies-empty` | 28650562 | 250 | Passed |
| `dad1a533` | `zombies-empty-cut` | 241237949 | 250 | Passed |
| `dad1a533` | `avail-mid-replace` | 567339565 | 217 | Passed |
| `dad1a533` | `avail-add-lane-dies` | 928587107 | 223 | Passed |
| `dad1a533` | `avail-half-cut` | 67341043 | 226 | Passed |
| `a953c0f0` | `avail-add-lane` | 873848901 | 226 | Passed |
| `a953c0f0` | `stand-in-5` | 424549352 | 226 | Passed |
| `a953c0f0` | `stand-in-3` | 17121524 | 229 | Passed |
| `dad1a533` | `zombies` | 573975952 | 241 | Passed |
| `a953c0f0` | `avail-3-restart` | 5289677 | 243 | Passed |
| `a953c0f0` | `avail-5-two-gone` | 347133154 | 256 | Passed |
| `a953c0f0` | `mix-member-5` | 833926751 | 302 | **Failed** |
| `a953c0f0` | `avail-5-restarts` | 846632954 | 308 | **Failed** |
| `a953c0f0` | `avail-5-power` | 519539398 | 320 | **Failed** |
| `a953c0f0` | `rolling-3` | 939566900 | 320 | **Failed** |
| `a953c0f0` | `rolling-5` | 1024727280 | 323 | **Failed** |
| `a953c0f0` | `mix-member-3` | 7495365 | 277 | Passed |
| `a953c0f0` | `mix-spread` | 630398652 | 253 | Passed |
| `a953c0f0` | `mix-5` | 996412723 | 255 | Passed |
| `a953c0f0` | `member-5` | 424964190 | 259 | Passed |
| `a953c0f0` | `mix-3` | 90361940 | 319 | Passed |
| `a953c0f0` | `full-5` | 492663832 | 411 | **Failed** |
| `a953c0f0` | `power-5` | 852241119 | 414 | **Failed** |
| `a953c0f0` | `archive-5` | 410782423 | 401 | **Failed** |
| `a94c338a` | `avail-5-restarts` | 436224011 | 362 | Passed |
| `a94c338a` | `rolling-3` | 981104237 | 353 | **Failed** |
| `a94c338a` | `rolling-5` | 1033340878 | 308 | Passed |
| `a94c338a` | `avail-5-power` | 44918974 | 258 | **Failed** |
| `a94c338a` | `partition-3` | 948228956 | 205 | Passed |
| `a94c338a` | `corrupt-5` | 290496985 | 202 | Passed |
| `a94c338a` | `stale-5` | 589255991 | 195 | Passed |
| `a94c338a` | `crash-5` | 268261679 | 179 | Passed |
| `a94c338a` | `device-kills` | 5900209 | 177 | Passed |
| `a94c338a` | `device-clocks` | 53490208 | 163 | Passed |
| `a94c338a` | `device-control` | 581325972 | 163 | Passed |
| `a94c338a` | `device-power` | 101790286 | 165 | Passed |
| `a94c338a` | `checkpoints-wipes` | 76561750 | 176 | Passed |
| `a94c338a` | `device-twin-fenced` | 533539548 | 181 | Passed |
| `a94c338a` | `rolling-3` | 412071689 | 184 | Passed |
| `a94c338a` | `checkpoints-damage` | 910317808 | 183 | Passed |
| `a94c338a` | `full-5` | 91450804 | 218 | Passed |
| `a94c338a` | `mix-member-5` | 43306055 | 217 | Passed |
| `a94c338a` | `checkpoints-moves` | 462262400 | 217 | Passed |
| `a94c338a` | `reimage-later` | 949670671 | 212 | Passed |
| `a94c338a` | `power-5` | 1057755651 | 206 | Passed |
| `b50ac74b` | `years-horizon` | 403238548 | 208 | **Failed** |
| `a94c338a` | `device-twin-stale` | 310388861 | 217 | Passed |
| `a94c338a` | `archive-5` | 808283051 | 211 | Passed |
| `a94c338a` | `device-control-stale` | 19818357 | 206 | Passed |
| `a94c338a` | `device-cut-stale` | 119902214 | 200 | Passed |
| `a94c338a` | `device-power-stale` | 922214402 | 201 | Passed |
| `b50ac74b` | `years-disaster` | 248082520 | 193 | Passed |
| `b50ac74b` | `years-plans` | 1005254938 | 193 | Passed |
| `b50ac74b` | `years-join` | 371045039 | 188 | Passed |
| `b50ac74b` | `users-runners` | 539245995 | 183 | Passed |
| `b50ac74b` | `study-full` | 132744844 | 181 | Passed |
| `b50ac74b` | `study-mix-3` | 51437634 | 181 | Passed |
| `b50ac74b` | `users-elections-3` | 640682259 | 184 | Passed |
| `b50ac74b` | `study-repair` | 1058328046 | 178 | Passed |
| `b50ac74b` | `years-horizon` | 978048599 | 170 | Passed |
| `b50ac74b` | `device-clocks-stale` | 525962764 | 121 | Passed |
| `b50ac74b` | `years-horizon` | 983671928 | 83 | Passed |
| `b50ac74b` | `years-signon` | 840746428 | 79 | Passed |
| `b50ac74b` | `device-clocks-back-stale` | 919345669 | 75 | Passed |
| `b50ac74b` | `device-one-clock-stale` | 770790551 | 121 | Passed |
| `b50ac74b` | `replies-stale` | 548162836 | 120 | Passed |
| `b50ac74b` | `checkpoints-moves-stale` | 976847210 | 99 | Passed |
| `b50ac74b` | `late-retry-stale` | 13304939 | 85 | Passed |
| `b50ac74b` | `checkpoints-damage-stale` | 328293655 | 61 | Passed |
| `03c025ff` | `study-full` | 135665052 | 141 | Passed |
| `03c025ff` | `users-selftest` | 247604121 | 161 | Passed |
| `03c025ff` | `users-elections-5` | 159572005 | 161 | Passed |
| `03c025ff` | `users-replies` | 26172948 | 162 | Passed |
| `03c025ff` | `study-sweeps` | 809037425 | 162 | Passed |
| `03c025ff` | `study-stale` | 511224665 | 164 | Passed |
| `03c025ff` | `users-elections-3` | 34890068 | 171 | Passed |
| `03c025ff` | `users-runners` | 682589975 | 176 | Passed |
| `03c025ff` | `study-repair` | 161086621 | 175 | Passed |
| `03c025ff` | `users-devices` | 916088323 | 171 | Passed |
| `03c025ff` | `study-zones` | 802570212 | 167 | Passed |
| `03c025ff` | `users-mix-3` | 772822922 | 164 | **Failed** |
| `03c025ff` | `study-mix-3` | 323572371 | 154 | Passed |
| `03c025ff` | `users-runners-mix` | 587459129 | 154 | Passed |
| `03c025ff` | `study-dead-lane` | 639926536 | 154 | Passed |
| `03c025ff` | `study-power-4` | 811253264 | 142 | Passed |
| `03c025ff` | `years-horizon` | 843056337 | 142 | Passed |
| `03c025ff` | `study-selftest` | 585244241 | 142 | Passed |
| `03c025ff` | `years-signon` | 329791870 | 142 | Passed |
| `03c025ff` | `years-join` | 32268473 | 138 | Passed |
| `03c025ff` | `years-plans` | 886923150 | 139 | Passed |
| `03c025ff` | `years-disaster` | 873460252 | 146 | **Failed** |
| `03c025ff` | `late-retry` | 134786907 | 156 | Passed |
| `03c025ff` | `replies` | 451756686 | 156 | Passed |
| `03c025ff` | `corrupt-3` | 83893605 | 156 | Passed |
| `03c025ff` | `member-3` | 528905853 | 156 | Passed |
| `03c025ff` | `partition-5` | 838667154 | 156 | Passed |
| `03c025ff` | `crash-3` | 788844921 | 156 | Passed |
| `03c025ff` | `device-kills-stale` | 861073620 | 153 | Passed |
| `03c025ff` | `stale-3` | 43505649 | 153 | Passed |
| `03c025ff` | `device-one-clock` | 283324958 | 153 | Passed |
| `03c025ff` | `device-cut` | 971289208 | 146 | Passed |
| `03c025ff` | `archive-3` | 1010741507 | 145 | Passed |
| `03c025ff` | `reimage` | 760102285 | 140 | Passed |
| `03c025ff` | `mix-all-3` | 127038457 | 140 | Passed |
| `03c025ff` | `selftest-real-loss` | 548441632 | 122 | Passed |
| `03c025ff` | `selftest` | 654282699 | 101 | Passed |
| `03c025ff` | `full-3` | 532819849 | 101 | Passed |
| `03c025ff` | `device-twin` | 242541492 | 96 | Passed |
| `03c025ff` | `device-clocks-back` | 318900140 | 96 | Passed |
| `03c025ff` | `power-3` | 151401639 | 90 | Passed |
| `03c025ff` | `heavy-5-stale` | 451976107 | 44 | Passed |
| `03c025ff` | `heavy-5-stale` | 1016000927 | 30 | Passed |
| `d07e086f` | `years-disaster` | 873460252 | 41 | Passed |
| `d07e086f` | `users-mix-3` | 643030805 | 38 | Passed |
| `6271ad58` | `study-full` | 673627217 | 150 | Passed |
| `6271ad58` | `users-selftest` | 200671713 | 170 | Passed |
| `6271ad58` | `users-elections-5` | 632607035 | 171 | Passed |
| `6271ad58` | `users-replies` | 1044503049 | 169 | Passed |
| `6271ad58` | `study-stale` | 92069276 | 169 | Passed |
| `6271ad58` | `users-devices` | 304217286 | 182 | Passed |
| `6271ad58` | `study-sweeps` | 197719045 | 180 | Passed |
| `6271ad58` | `users-elections-3` | 326633209 | 180 | Passed |
| `6271ad58` | `users-runners` | 683158177 | 187 | Passed |
| `6271ad58` | `study-repair` | 462838574 | 187 | Passed |
| `6271ad58` | `users-mix-3` | 536351676 | 184 | Passed |
| `6271ad58` | `study-zones` | 131861987 | 178 | Passed |
| `6271ad58` | `study-dead-lane` | 493578038 | 166 | Passed |
| `6271ad58` | `years-disaster` | 886697218 | 166 | Passed |
| `6271ad58` | `users-runners-mix` | 320591389 | 166 | Passed |
| `6271ad58` | `study-selftest` | 657093198 | 155 | Passed |
| `6271ad58` | `years-signon` | 234243599 | 155 | Passed |
| `6271ad58` | `study-mix-3` | 595290425 | 155 | Passed |
| `6271ad58` | `study-power-4` | 811576734 | 155 | Passed |
| `6271ad58` | `years-plans` | 210899461 | 150 | Passed |
| `6271ad58` | `years-horizon` | 980611640 | 150 | Passed |
| `6271ad58` | `years-join` | 21216397 | 158 | Passed |
| `6271ad58` | `replies` | 1010584641 | 166 | Passed |
| `6271ad58` | `device-cut` | 11660731 | 166 | Passed |
| `6271ad58` | `crash-3` | 159492258 | 166 | Passed |
| `6271ad58` | `member-3` | 57135628 | 161 | Passed |
| `6271ad58` | `stale-3` | 787570336 | 161 | Passed |
| `6271ad58` | `corrupt-3` | 487225370 | 161 | Passed |
| `6271ad58` | `partition-5` | 975051091 | 161 | Passed |
| `6271ad58` | `device-one-clock` | 869881086 | 161 | Passed |
| `6271ad58` | `late-retry` | 1047056855 | 157 | Passed |
| `6271ad58` | `archive-3` | 813438509 | 157 | Passed |
| `6271ad58` | `device-kills-stale` | 515525864 | 151 | Passed |
| `6271ad58` | `reimage` | 237167723 | 151 | Passed |
| `6271ad58` | `mix-all-3` | 863993244 | 151 | Passed |
| `6271ad58` | `selftest-real-loss` | 37243441 | 132 | Passed |
| `6271ad58` | `full-3` | 871528426 | 108 | Passed |
| `6271ad58` | `selftest` | 147884079 | 102 | Passed |
| `6271ad58` | `device-twin` | 767685509 | 102 | Passed |
| `6271ad58` | `power-3` | 897834305 | 102 | Passed |
| `6271ad58` | `device-clocks-back` | 526409095 | 102 | Passed |
| `6271ad58` | `heavy-5-stale` | 85420505 | 42 | Passed |
