# The promise check

An outside checker runs each node as its own process, records what clients send and get while nodes fail under load, and judges that record.
Directed cases, which first showed the bugs in [bugs/](bugs), cover promises that it does not. Both are kept outside this repository.
Whoever ran them wrote none of the fixes, unless said. There were six checks, and the latest comes first.

## The sixth check

At `9c96eaca` the standard set passed, 20 of 20. At `b63ef71c`, two fixes earlier, **18 of 20** passed. The other 56 scenarios ran at one of the two: 54 passed and **2 failed**.
Of 182 directed cases at `b63ef71c`, 178 were clear, three show known issues, and one has no verdict. The check found three bugs, of which two are open. No run found anything lost or repeated, but for the known case of an old founder.

The machine's 32 cores and its disk were shared with other work. Up to 11 scenarios ran at a time, and `heavy-*` ran beside no other scenario. A run's load is the machine's load average at its end.
The checker had [the patch](experiments/promise-checker.patch), and no other change.

### What failed

| Failure | Wrong | Evidence and cause | State |
|---|---|---|---|
| A full lane took no checkpoint | The system | A directed case showed it in one run of two at `a19f5683`. With more data it showed in its one run, and with less it did not. | [Fixed](bugs/full-lane-took-no-checkpoint.md) |
| A full node stayed full | The system | Of six runs of variants against that fix before it landed, four recovered. The two in which jobs rewrote their state, and nobody asked for checkpoints, did not. | [Open](bugs/a-missed-checkpoint-held-the-log.md) |
| Logical time lagged | The system | 108 commands were late by the wall clock. For one leader's term, logical time was 0.89 s behind. With that term's commands moved by as much, the record passes every check. | [Open](bugs/logical-time-lags-after-a-paused-start.md) |
| Packs in transit | The system, on a saturated disk | For 40 s, health always named a pack that some node had yet to fetch. A restarted node counts those in transit until it has lacked none for 3 s. In one run all nodes were seen to hold the same packs in the end. The other also had slow commits, and owed no stream a reply. | Left as it is |
| A crowded machine | The tester | Five or more other clusters shared the scenario's four cores. Health came late, and in one run two replays stopped in mid-progress, with no error, as at the checker's time limit. Both seeds pass with less beside them. | |
| Nothing to damage | The checker | It went to damage a disk that it had wiped 0.2 s before. Every other check held. | Left as it is |
| Waiting for a lost machine | The system | `avail-5-power`, and two directed cases. Nothing was lost. | [Open](bugs/waiting-for-a-lost-machine.md) |

### Scenarios

Seeds were fresh. One marked † was run again to test a diagnosis, and changes no earlier verdict.

| Commit | Scenario | Seed | Load | Verdict |
|---|---|---|---|---|
| `a19f5683` | `archive-3` | 305504542 | 273 | **Failed** `recovery`: a crowded machine |
| `a19f5683` | `replies` | 649845535 | 256 | No verdict: ended to free its cores |
| `a19f5683` | `archive-3` | 305504542† | 129 | Passed |
| `a06da9ef` | `replies` | 809402853 | 186 | Passed |
| `a06da9ef` | `reimage` | 426441324 | 189 | Passed |
| `a06da9ef` | `checkpoints-gone-archive` | 350422984 | 217 | Passed |
| `a06da9ef` | `stand-in-3` | 647614174 | 217 | Passed |
| `a06da9ef` | `archive-5` | 581586036 | 210 | Passed |
| `a06da9ef` | `full-3` | 784770846 | 215 | Passed |
| `a06da9ef` | `corrupt-3` | 321540503 | 203 | Passed |
| `a06da9ef` | `checkpoints-damage` | 582656474 | 186 | **Failed** `recovery`, `replay`: a crowded machine |
| `a06da9ef` | `checkpoints-damage` | 582656474† | 129 | Passed |
| `b63ef71c` | `device-kills-stale` | 386841667 | 348 | **Failed** `recovery`: packs in transit |
| `b63ef71c` | `mix-all-3` | 602097143 | 337 | **Failed** `coverage`, `recovery`: packs in transit |
| `b63ef71c` | `replies` | 247281477 | 284 | Passed |
| `b63ef71c` | `late-retry` | 3036486 | 273 | Passed |
| `b63ef71c` | `device-cut` | 525303271 | 247 | Passed |
| `b63ef71c` | `corrupt-3` | 858499111 | 226 | Passed |
| `b63ef71c` | `device-one-clock` | 660708800 | 224 | Passed |
| `b63ef71c` | `archive-3` | 162228058 | 239 | Passed |
| `b63ef71c` | `partition-5` | 390688898 | 246 | Passed |
| `b63ef71c` | `crash-3` | 709611418 | 248 | Passed |
| `b63ef71c` | `reimage` | 575565640 | 231 | Passed |
| `b63ef71c` | `stale-3` | 456486569 | 214 | Passed |
| `b63ef71c` | `member-3` | 796376904 | 219 | Passed |
| `b63ef71c` | `power-3` | 91269705 | 223 | Passed |
| `b63ef71c` | `device-clocks-back` | 311188355 | 213 | Passed |
| `b63ef71c` | `device-twin` | 749534910 | 206 | Passed |
| `b63ef71c` | `full-3` | 1058101528 | 200 | Passed |
| `b63ef71c` | `selftest-real-loss` | 598971997 | 171 | Passed |
| `b63ef71c` | `selftest` | 848378323 | 149 | Passed |
| `b63ef71c` | `heavy-5-stale` | 243867484 | 83 | Passed |
| `b63ef71c` | `mix-all-3` | 602097143† | 51 | **Failed** `lease`, `moved`, `window`: logical time lagged |
| `b63ef71c` | `device-kills-stale` | 386841667† | 63 | Passed |
| `b63ef71c` | `partition-3` | 860145467 | 284 | Passed |
| `b63ef71c` | `stale-5` | 803387301 | 303 | Passed |
| `b63ef71c` | `crash-5` | 386460546 | 338 | Passed |
| `b63ef71c` | `full-5` | 474333202 | 335 | Passed |
| `b63ef71c` | `power-5` | 1038875792 | 352 | Passed |
| `b63ef71c` | `corrupt-5` | 516224925 | 355 | Passed |
| `b63ef71c` | `archive-5` | 436505404 | 379 | Passed |
| `b63ef71c` | `member-5` | 995648273 | 356 | Passed |
| `b63ef71c` | `mix-3` | 672144014 | 363 | Passed |
| `b63ef71c` | `mix-5` | 569285610 | 374 | Passed |
| `b63ef71c` | `mix-spread` | 831547308 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `mix-member-3` | 509665546 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `mix-member-5` | 791103206 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `stand-in-3` | 604042421 | 124 | Passed |
| `b63ef71c` | `stand-in-5` | 146763351 | 148 | Passed |
| `b63ef71c` | `avail-3-restart` | 330228405 | 170 | Passed |
| `b63ef71c` | `avail-add-lane-dies` | 39775220 | 170 | Passed |
| `b63ef71c` | `avail-add-lane` | 16791137 | 207 | Passed |
| `b63ef71c` | `avail-5-two-gone` | 407279930 | 246 | Passed |
| `b63ef71c` | `avail-mid-replace` | 358522105 | 246 | Passed |
| `b63ef71c` | `avail-5-power` | 906773504 | 272 | **Failed** `available`: waiting for a lost machine |
| `b63ef71c` | `avail-5-restarts` | 865363227 | 275 | Passed |
| `b63ef71c` | `avail-half-cut` | 454131827 | 284 | Passed |
| `b63ef71c` | `zombies-empty` | 971160642 | 324 | Passed |
| `b63ef71c` | `member-abandon` | 578177408 | 324 | Passed |
| `b63ef71c` | `zombies-empty-cut` | 663429604 | 325 | Passed |
| `b63ef71c` | `corrupt-catalog` | 202489485 | 341 | Passed |
| `b63ef71c` | `zombies` | 13716574 | 341 | Passed |
| `b63ef71c` | `device-control-stale` | 698383367 | 336 | Passed |
| `b63ef71c` | `device-kills` | 6472863 | 340 | Passed |
| `b63ef71c` | `device-control` | 193947213 | 334 | Passed |
| `b63ef71c` | `device-twin-stale` | 217654757 | 335 | Passed |
| `b63ef71c` | `device-clocks` | 380516154 | 365 | Passed |
| `b63ef71c` | `device-cut-stale` | 622895834 | 363 | Passed |
| `b63ef71c` | `device-power` | 766548171 | 361 | Passed |
| `b63ef71c` | `device-power-stale` | 555964746 | 359 | Passed |
| `b63ef71c` | `device-clocks-back-stale` | 790190169 | 376 | Passed |
| `b63ef71c` | `device-clocks-stale` | 281824027 | 387 | Passed |
| `b63ef71c` | `device-one-clock-stale` | 159035784 | 367 | Passed |
| `b63ef71c` | `replies-stale` | 40912386 | 350 | Passed |
| `b63ef71c` | `checkpoints-moves-stale` | 1038438404 | 360 | Passed |
| `b63ef71c` | `checkpoints-damage` | 306122018 | 357 | Passed |
| `b63ef71c` | `checkpoints-moves` | 653562905 | 350 | Passed |
| `b63ef71c` | `late-retry-stale` | 855814387 | 380 | Passed |
| `b63ef71c` | `device-twin-fenced` | 96732733 | 374 | Passed |
| `b63ef71c` | `checkpoints-damage-stale` | 136284349 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `checkpoints-wipes` | 245761761 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `reimage-later` | 677621885 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `checkpoints-gone` | 801644154 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `checkpoints-gone-archive` | 2905965 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `checkpoints-moves-archive` | 110065479 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `slow-3` | 871186562 | 369 | No verdict: ended to free its cores |
| `b63ef71c` | `mix-all-5` | 1053118956 | 369 | No verdict: ended to free its cores |
| `9c96eaca` | `replies` | 190071528 | 341 | Passed |
| `9c96eaca` | `device-one-clock` | 440505593 | 341 | Passed |
| `9c96eaca` | `corrupt-3` | 1014048134 | 331 | Passed |
| `9c96eaca` | `archive-3` | 962886201 | 331 | Passed |
| `9c96eaca` | `device-cut` | 1017396868 | 324 | Passed |
| `9c96eaca` | `mix-all-3` | 888181666 | 303 | Passed |
| `9c96eaca` | `late-retry` | 93760775 | 292 | Passed |
| `9c96eaca` | `device-kills-stale` | 1050702034 | 292 | Passed |
| `9c96eaca` | `member-3` | 742342563 | 270 | Passed |
| `9c96eaca` | `stale-3` | 370358368 | 280 | Passed |
| `9c96eaca` | `partition-5` | 144206424 | 271 | Passed |
| `9c96eaca` | `crash-3` | 935853545 | 271 | Passed |
| `9c96eaca` | `device-twin` | 554132396 | 256 | Passed |
| `9c96eaca` | `device-clocks-back` | 980243588 | 253 | Passed |
| `9c96eaca` | `power-3` | 856253105 | 253 | Passed |
| `9c96eaca` | `selftest-real-loss` | 471536963 | 253 | Passed |
| `9c96eaca` | `reimage` | 151645193 | 245 | Passed |
| `9c96eaca` | `selftest` | 880486506 | 222 | Passed |
| `9c96eaca` | `full-3` | 427083846 | 206 | Passed |
| `9c96eaca` | `heavy-5-stale` | 156412877 | 61 | Passed |
| `9c96eaca` | `slow-3` | 823925030 | 199 | Passed |
| `9c96eaca` | `rolling-5` | 200349115 | 199 | Passed |
| `9c96eaca` | `checkpoints-gone` | 215757392 | 231 | Passed |
| `9c96eaca` | `checkpoints-gone-archive` | 337648166 | 231 | Passed |
| `9c96eaca` | `rolling-3` | 66281578 | 231 | Passed |
| `9c96eaca` | `checkpoints-wipes` | 903812027 | 236 | Passed |
| `9c96eaca` | `checkpoints-moves-archive` | 197401842 | 236 | Passed |
| `9c96eaca` | `mix-member-5` | 405228236 | 208 | Passed |
| `9c96eaca` | `reimage-later` | 486946347 | 190 | Passed |
| `9c96eaca` | `mix-all-5` | 950268173 | 190 | Passed |
| `9c96eaca` | `mix-member-3` | 118535574 | 170 | Passed |
| `9c96eaca` | `checkpoints-damage-stale` | 340775256 | 127 | Passed |
| `9c96eaca` | `mix-spread` | 994440617 | 111 | **Failed** `coverage`: nothing to damage |
| `9c96eaca` | `heavy-5` | 658198797 | 51 | Passed |

Earlier, at `b1e34e4f`, another tester made 16 runs on a copy of the checker with added scenarios, and all passed. They were `mix-all-3` (1035117551), `device-kills-stale` (1039078739), `device-cut-stale` (435743752), `replies-stale` (992905172), `power-3` (277411768), `corrupt-3` (372991184), `device-twin-stale` (353561820), `archive-3` (694113995), `late-retry-stale` (275493409), `full-3` (896834820), `device-power-stale` (848819633);
and five of the added ones, with seeds 671389372, 776986742, 275920704, 12118351, 646321790.

### Directed cases

| Commit | Runs | Verdict |
|---|---|---|
| `fe6dfca8`, `695c1be3` | 24 and 55 | Clear |
| `a19f5683` | 91, up to eight at a time on four cores | 75 clear, and seven ended to free the cores. Seven **showed**: two known issues, the full lane, and four that missed their time limits or fixed waits. One could not be set up in time, and one ran out of disk. |
| `a19f5683`, `a06da9ef` | Those four, and the one that could not be set up, again | Clear, with less beside them. All but one are among the 75. |
| `b63ef71c` | All 182, with the larger case of the full lane | 178 clear. Two cases of a lost machine and [the old image of a founder](bugs/an-old-founder-forked-its-cluster.md) **show**. A lane that lacks a majority **failed**, since a node's port was taken while it was dead. |
| `9c96eaca` | 33, on the archive, recovery, restores and Python sessions | Clear |

The case of a lost node that returns late ran as a copy that adds `--lost`, which was not tried on a build with the bug.

### Not checked

A lane that lacks a majority got no verdict here; [a smaller copy passed later](bugs/crossings-fill-the-workers.md). Its other three runs were ended at limits of 8, 15 and 13 GB of disk. In each, no node had died over a minute after the journal nodes returned, where the bug killed all workers in 15 s.
Cases that show only by chance were not run five times. At `9c96eaca`, 42 scenarios and 148 directed cases did not run. Nothing here tests the rates, or 400 nodes.

### The project's own checks

These ran on the code of `9c96eaca`, unless a row says otherwise.

| Check | Verdict |
|---|---|
| `reprise audit outage`, `telemetry`, `memory`, `disks` (seeds 738800914, 1633670147, 3029432633, 1997702516) | Passed |
| `reprise audit members` (3990376973) | A limit of 110 s from outside cut it off as it read the journal. By then it had reported job 270 as wrong in every catalog, which was [the audit's own error](bugs/an-interrupted-audit-blamed-the-catalogs.md). The same seed passed uncut. |
| `reprise audit nodes` (396955248) | No verdict: a limit of 270 s cut it off after 61 of 84 faults. No stall had passed its bound. |
| `reprise audit hostile` (3472926559) | **Failed** [`timing`](bugs/a-hostile-job-stalls-routes-on-busy-cores.md) |
| `corvane` with node faults, on five replicas | [Passed](cost-of-correctness.md#the-second-release-and-this-one), three times |
| The same with 395 workers | Passed, with 301,000 messages a second, a calm route p99 of 139 ms, and 25 GB of memory |
| Both releases' data, live upgrades, their documents' programs and clients; the README from an archive and a clone | Passed |
| Both releases' documented commands | **Differed** under load in three of four runs, though each command succeeded. The script takes job 10 for a certain job, but numbers may skip; and two fields appear only after a fault or with a booking. Both passed at `a06da9ef`. |
| The simulator, seeds 410000000 to 410028499, on builds from `b1e34e4f` to `52219a87` | No violation. At 2.4 s of a core each, 100,000 take the whole machine for two hours, so they were not run. |

## The fifth check, repeated after its fix

At `5dc8720f`, the standard set passed 20 of 20 with fresh seeds, and so did three seeds that had failed. The author of that [fix](bugs/a-dead-peer-was-asked-for-every-pack.md)
started these runs, with the same checker, five or six at a time on 32 cores. `heavy-5-stale` ran last.

| Scenario | Seed | Load | Result |
|---|---|---|---|
| `zombies-empty` | 980563060 | 61 | Passed |
| `zombies-empty-cut` | 670247462 | 58 | Passed |
| `checkpoints-wipes` | 9258308 | 101 | No verdict: its folder was deleted by mistake while it ran |
| `replies` | 1060149595 | 129 | Passed |
| `device-cut` | 756155575 | 123 | Passed |
| `late-retry` | 117371495 | 122 | Passed |
| `device-kills-stale` | 253470920 | 119 | Passed |
| `mix-all-3` | 408273568 | 120 | Passed |
| `corrupt-3` | 409474429 | 123 | Passed |
| `device-one-clock` | 729110892 | 129 | Passed |
| `partition-5` | 879589805 | 119 | Passed |
| `archive-3` | 781517282 | 122 | Passed |
| `crash-3` | 623496876 | 110 | Passed |
| `reimage` | 84129986 | 120 | Passed |
| `stale-3` | 855969532 | 104 | Passed |
| `member-3` | 617298860 | 99 | Passed |
| `power-3` | 955926078 | 92 | Passed |
| `selftest-real-loss` | 5390162 | 74 | Passed |
| `device-clocks-back` | 920273600 | 82 | Passed |
| `device-twin` | 192189774 | 79 | Passed |
| `full-3` | 561782074 | 74 | Passed |
| `selftest` | 54707224 | 74 | Passed |
| `checkpoints-wipes` | 9258308 | 67 | Passed |
| `heavy-5-stale` | 70179360 | 61 | Passed |

## The fifth check

The standard set passed, 20 of 20, at `3b273c09` and again at `d001b448`. Of 56 other scenarios, 50 passed and **6 failed**. Of 146 directed cases, 143 were clear, two show known issues, and one needed a new flag.
No run found anything lost, repeated or wrong, but for the known case of an old founder. Streams that end without need, which failed the fourth check, failed no run.

Every run is below. They had 8 of a machine's 32 cores, and ran up to five at a time, some beside directed cases; `heavy-5-stale` ran alone. A run's load is the machine's load average
at its start or its end, whichever was higher. The checker had [the patch](experiments/promise-checker.patch), applied to a copy with `patch -p1`, and no other change.

### What failed

| Failure | Wrong | Evidence and cause | State |
|---|---|---|---|
| A dead node was asked first | The system | In `zombies-empty` and `zombies-empty-cut`, the second `replace` of a dead node passed its 30 s, so neither run reached its zombies. The newcomer's files show four old packs a second. Each pack is first asked of the same peer, here the dead one, and holds one of four places until that peer has been silent for 750 ms. The newcomer votes only once it has the packs, so the wait grows with their number. `20f91cfc` does the same. | [Fixed](bugs/a-dead-peer-was-asked-for-every-pack.md) |
| New packs went first | The system, on a starved machine | In `checkpoints-wipes` and `mix-all-5`, an emptied or damaged node was not healthy within 40 s. Its files show that it wrote packs about as fast as new checkpoints came, and those have three places of four. It got about one old pack a second, and had them all in the end. The heavy directed cases shared the cores. At half the load, the first seed passes, with or without `f977739f`. | [Old packs now go first](bugs/new-packs-went-first.md); not run again with a load over 300 |
| Nothing to damage | The checker | `corrupt-5` expects cached records on every worker, and one had none. Only a shard's uploading copy writes them; the logs do not show where those ran. Every other check held. | Left as it is |
| Waiting for a lost machine | The system | `avail-5-power`, and the directed case of a clean stop. Nothing was lost. | [Open](bugs/waiting-for-a-lost-machine.md) |

### The standard set

All passed, on fresh seeds.

| Scenario | Seed at `3b273c09` | Load | Seed at `d001b448` | Load |
|---|---|---|---|---|
| `mix-all-3` | 61005070 | 130 | 644143117 | 134 |
| `device-kills-stale` | 439211135 | 130 | 815981861 | 150 |
| `late-retry` | 666197050 | 137 | 960948698 | 137 |
| `replies` | 177651886 | 166 | 166303732 | 129 |
| `device-cut` | 195524226 | 166 | 328466556 | 186 |
| `device-one-clock` | 778785137 | 137 | 663230294 | 271 |
| `corrupt-3` | 12873283 | 130 | 954612870 | 271 |
| `archive-3` | 542149191 | 130 | 801726631 | 267 |
| `partition-5` | 979704642 | 128 | 404256727 | 270 |
| `reimage` | 910167175 | 117 | 871340023 | 340 |
| `crash-3` | 635934249 | 116 | 680716509 | 271 |
| `stale-3` | 692214801 | 112 | 572744388 | 350 |
| `member-3` | 439018294 | 114 | 634559564 | 350 |
| `power-3` | 2005545 | 129 | 231366304 | 334 |
| `device-clocks-back` | 753431200 | 129 | 1009662162 | 350 |
| `device-twin` | 402933888 | 135 | 359390176 | 350 |
| `full-3` | 416817306 | 130 | 435131104 | 340 |
| `selftest` | 542383939 | 129 | 1014254390 | 334 |
| `selftest-real-loss` | 29052460 | 130 | 486213642 | 305 |
| `heavy-5-stale` | 975168602 | 100 | 1029453941 | 224 |

### Other scenarios

Once each, on fresh seeds, in the order in which they ended.

| Commit | Scenario | Seed | Load | Verdict |
|---|---|---|---|---|
| `0a074ea2` | `full-5` | 629987535 | 348 | Passed |
| `0a074ea2` | `device-clocks` | 105215768 | 402 | Passed |
| `0a074ea2` | `device-power` | 784930350 | 424 | Passed |
| `0a074ea2` | `stale-5` | 304906743 | 348 | Passed |
| `0a074ea2` | `replies-stale` | 167373894 | 402 | Passed |
| `0a074ea2` | `power-5` | 94653858 | 348 | Passed |
| `0a074ea2` | `device-one-clock-stale` | 329912866 | 424 | Passed |
| `0a074ea2` | `mix-member-3` | 779495658 | 348 | Passed |
| `0a074ea2` | `checkpoints-wipes` | 9258308 | 330 | **Failed** `recovery`: new packs went first |
| `0a074ea2` | `device-control` | 408249985 | 342 | Passed |
| `0a074ea2` | `mix-all-5` | 179281867 | 356 | **Failed** `recovery`: new packs went first |
| `0a074ea2` | `member-5` | 177546471 | 277 | Passed |
| `0a074ea2` | `archive-5` | 494489296 | 274 | Passed |
| `0a074ea2` | `crash-5` | 368933036 | 246 | Passed |
| `0a074ea2` | `avail-add-lane-dies` | 74027374 | 156 | Passed |
| `0a074ea2` | `avail-mid-replace` | 1015250802 | 156 | Passed |
| `0a074ea2` | `zombies` | 897388387 | 141 | Passed |
| `0a074ea2` | `checkpoints-moves` | 482318478 | 152 | Passed |
| `0a074ea2` | `checkpoints-gone-archive` | 519606313 | 136 | Passed |
| `0a074ea2` | `device-clocks-back-stale` | 977510698 | 130 | Passed |
| `0a074ea2` | `device-power-stale` | 40055371 | 130 | Passed |
| `0a074ea2` | `partition-3` | 231309329 | 118 | Passed |
| `0a074ea2` | `corrupt-5` | 34079559 | 118 | **Failed** `coverage`: nothing to damage |
| `0a074ea2` | `mix-3` | 1012967452 | 133 | Passed |
| `0a074ea2` | `rolling-3` | 424250160 | 133 | Passed |
| `0a074ea2` | `mix-5` | 92860016 | 128 | Passed |
| `0a074ea2` | `mix-spread` | 1012711201 | 128 | Passed |
| `0a074ea2` | `mix-member-5` | 713306494 | 122 | Passed |
| `0a074ea2` | `rolling-5` | 1001047472 | 130 | Passed |
| `0a074ea2` | `avail-3-restart` | 967350996 | 128 | Passed |
| `0a074ea2` | `stand-in-3` | 326809732 | 107 | Passed |
| `0a074ea2` | `avail-5-two-gone` | 449529244 | 122 | Passed |
| `0a074ea2` | `avail-5-restarts` | 580703843 | 128 | Passed |
| `0a074ea2` | `stand-in-5` | 459464057 | 105 | Passed |
| `0a074ea2` | `avail-5-power` | 1052536393 | 115 | **Failed** `available`: waiting for a lost machine |
| `0a074ea2` | `avail-add-lane` | 974978648 | 113 | Passed |
| `0a074ea2` | `avail-half-cut` | 320562182 | 114 | Passed |
| `0a074ea2` | `member-abandon` | 237681480 | 120 | Passed |
| `0a074ea2` | `zombies-empty` | 980563060 | 120 | **Failed** `recovery`: a dead node was asked first |
| `0a074ea2` | `zombies-empty-cut` | 670247462 | 117 | **Failed** `recovery`: a dead node was asked first |
| `0a074ea2` | `corrupt-catalog` | 149330970 | 127 | Passed |
| `0a074ea2` | `device-control-stale` | 943601042 | 122 | Passed |
| `0a074ea2` | `device-kills` | 573958779 | 120 | Passed |
| `0a074ea2` | `device-cut-stale` | 872455017 | 129 | Passed |
| `0e963629` | `device-twin-stale` | 473914106 | 131 | Passed |
| `0e963629` | `device-clocks-stale` | 521537213 | 136 | Passed |
| `0e963629` | `checkpoints-damage` | 371144134 | 127 | Passed |
| `0e963629` | `checkpoints-moves-stale` | 1059600557 | 123 | Passed |
| `0e963629` | `late-retry-stale` | 667777476 | 131 | Passed |
| `0e963629` | `checkpoints-gone` | 246007568 | 133 | Passed |
| `0e963629` | `device-twin-fenced` | 713089952 | 153 | Passed |
| `0e963629` | `checkpoints-damage-stale` | 56688883 | 147 | Passed |
| `0e963629` | `slow-3` | 209520071 | 133 | Passed |
| `0e963629` | `reimage-later` | 448960852 | 127 | Passed |
| `0e963629` | `checkpoints-moves-archive` | 549581117 | 121 | Passed |
| `0e963629` | `heavy-5` | 637914332 | 94 | Passed |

Three more runs repeated a failed seed to test a diagnosis. They change no verdict above.

| Commit | Scenario | Seed | Load | Verdict |
|---|---|---|---|---|
| `0a074ea2` | `checkpoints-wipes` | 9258308 | 155 | Passed |
| `0a074ea2` without `f977739f` | `checkpoints-wipes` | 9258308 | 155 | Passed |
| `20f91cfc` | `zombies-empty` | 980563060 | 355 | **Failed** `recovery`: a dead node was asked first |

### Directed cases

A case is clear if its bug does not show. These ran at `a6e1a16e`, once each.

| Subjects | Load | Verdict |
|---|---|---|
| Recovery, restores, the archive and full disks | 59 to 103 | Clear |
| Operators and access | The same | Clear |
| Wrong copies, replies, reruns and upgrades | The same | Clear |
| Devices, the calendar and the language | The same | Clear |
| Circuits, Python and floods of calls | The same | Clear |
| Overload | 101 to 429 | Clear |
| A clean stop after which a machine is gone; [the old image of a founder](bugs/an-old-founder-forked-its-cluster.md) | 59 to 103 | Both **show** |
| A lost node that returns late | The same | **Cannot run**, twice: the recovery waits for the node that the case leaves out, as the manual says. A copy that adds `--lost` is clear: the node stops, and says why. That copy was not tried on a build with the bug. |

### Not checked

The other 35 directed cases. Among those are many programs and a lane that lacks a majority, which need more disk than the check had.
Cases that show only by chance ran once, not five times. The standard set ran at no commit after `d001b448`. Nothing here tests the rates, or 400 nodes.

## The fourth check

It ran at `f90a560`, which has [a fix](bugs/a-copy-that-went-back-told-of-a-loss.md) for the streams that ended without need in the third check. **That failure still showed.** Its causes were found and fixed after this check.
Of 22 runs, 18 passed, three failed `coverage` in that way, and one has no verdict. No run found anything lost, repeated or wrong.

Every run is below, and none was repeated. They ran four or five at a time on 16 of a machine's 32 cores, beside a full CI; `heavy-5-stale` ran alone. A run's load is the machine's load average
at its start or its end, whichever was higher. The checker had [the patch](experiments/promise-checker.patch), applied to a copy with `patch -p1`, and no other change.

### What failed

In each failure, all six streams ended with word of a loss after the load had ended. So none was owed a reply, and the run could not check that pushed replies arrive.

| Scenario | Seed | Streams last ended | What the logs show before that | Copies went back, in all |
|---|---|---|---|---|
| `device-one-clock` | 952704946 | 9.5 s after the last restart | A worker was judged too slow 1.7 s earlier, and then three copies went back for an audit. | 280 times |
| `device-one-clock` | 699746124 | 7.9 s after it | A worker was judged too slow 1.8 s earlier, and then copies went back. | 256 times |
| `power-3` | 39625772 | 4.1 s after it | Copies went back 1.8 s earlier. No worker had been judged slow since the restart. | 98 times |

In both runs of `device-one-clock`, the streams had also ended 2 to 3 s after the last restart. [Replies](replies.md) allows a needless notice when everything restarts soon after a checkpoint. That may cover those and
the one in `power-3`, but not the later ones. No experiment confirmed a cause. The load was higher than in the third check, and nothing here shows whether these runs would fail on a quiet machine.

### The seeds that had failed

| Scenario | Seed | Load | Verdict |
|---|---|---|---|
| `device-one-clock` | 952704946 | 181 | **Failed** `coverage`: streams ended without need |
| `power-3` | 1056194177 | 142 | Passed |

### The standard set

On fresh seeds, 17 of 20 passed.

| Scenario | Seed | Load | Verdict |
|---|---|---|---|
| `mix-all-3` | 166851851 | 287 | Passed |
| `device-kills-stale` | 348999819 | 186 | Passed |
| `late-retry` | 390388727 | 287 | Passed |
| `replies` | 316375717 | 287 | Passed |
| `device-cut` | 840273903 | 262 | Passed |
| `device-one-clock` | 699746124 | 240 | **Failed** `coverage`: streams ended without need |
| `corrupt-3` | 356218250 | 287 | Passed |
| `archive-3` | 258892508 | 287 | Passed |
| `partition-5` | 369853213 | 287 | Passed |
| `reimage` | 673422791 | 262 | Passed |
| `crash-3` | 535232583 | 240 | Passed |
| `stale-3` | 123838060 | 181 | Passed |
| `member-3` | 650820481 | 169 | Passed |
| `power-3` | 39625772 | 147 | **Failed** `coverage`: streams ended without need |
| `device-clocks-back` | 676942495 | 124 | Passed |
| `device-twin` | 315439295 | 120 | Passed |
| `full-3` | 907484680 | 115 | Passed |
| `selftest` | 654873602 | 108 | Passed |
| `selftest-real-loss` | 927251476 | 101 | Passed |
| `heavy-5-stale` | 437927484 | 76 | No verdict: stopped after a minute, at the limit of the disk allowed for the check |

### Not checked

The directed cases, the other scenarios, and any later commit.

## The third check

Every run is below. They had 8 of a machine's 32 cores, and shared the machine with builds and tests. A run's load is the machine's load average
at its start or its end, whichever was higher. Every seed was fresh, but for the last, which tested a fix. The checker had [the patch](experiments/promise-checker.patch), applied to a copy with `patch -p1`.

### What failed

| Failure | Wrong | Evidence and cause | State |
|---|---|---|---|
| An old image of the founder stops the sound nodes | The system | The image ran alone for 5 s, and then the other two started. Both exited, said that a majority had lost data, and asked for empty folders, though they held the only true history. The image leads its lane alone, and a replica believes any leader that says it has diverged. Three runs of three at `4e49fa1`. | [Fixed](bugs/an-old-founder-stopped-the-sound-nodes.md). At `64345df`, both stay up and list the saved job. |
| A watcher heard of an ended job as running | The system | In `avail-mid-replace`, a node that was being replaced gave present states under an old epoch, and its stream ended. The next node replayed the changes since that epoch. | [Fixed](bugs/a-watcher-heard-an-ended-job-run.md). The seed passes at `8d84c89`, but it showed only by chance. |
| Streams ended without need, again | The system | In `device-one-clock` and `power-3` at `64345df`, every stream ended with word of a loss, 4 to 11 s after the last power cut. So none was owed a reply, and the runs lacked what they must cover. Nothing was lost or wrong. The likely cause is that copies now [go back for an audit](bugs/stamps-that-no-copy-remembers.md), which they did 196 and 97 times. No experiment confirmed that. | **Still showed** at `f90a560`, after [a fix](bugs/a-copy-that-went-back-told-of-a-loss.md). The seed of `power-3` passes, but that of `device-one-clock` fails, and so does a fresh seed of each. See [the fourth check](#the-fourth-check). |
| That image takes a job from a client as old | The system | The same runs. The job was lost. | [Open](bugs/an-old-founder-forked-its-cluster.md) |
| Waiting for a lost machine | The system | `avail-5-power`, and the directed case of a clean stop. Nothing was lost. | [Open](bugs/waiting-for-a-lost-machine.md) |
| Logs stood still after a restart | The system | The earlier check's script still showed 7 to 8 s at `4e49fa1`, and no wait at `d8ce2b5`. | [Fixed](bugs/logs-stood-still-after-a-restart.md) |
| A planted bug was none, twice | The checker | `selftest` found its record clean, but missed one of 36 planted bugs. See below. | Mended |
| Nothing to damage | The checker | `mix-member-3` emptied a disk, killed its node 10 ms after the start, and found no file to damage. Every other check held. | Left as it is |

### Changes to the checker

No check, limit or load changed. Two of the bugs that `selftest` plants assumed a quick set-up, and on the busy machine they planted nothing:

- **A minority acknowledged.** It recorded a cut from 1 s to 3 s, but the first probe came at 3.8 s. The cut now spans one probe that was acknowledged, and no more.
- **A stream missed a reply.** It dropped a stream's middle reply. That one answered a message from 2 s before the stream opened, and was not owed. It now drops the middle one of those that are owed.

With both changes, the two saved records catch all 36, and both selftests pass on fresh seeds.

### The standard set

At `f944279`, 19 of 20 passed, and no promise was broken. The failure is the first planted bug above.
At `64345df`, 18 of 20 passed. Both failures are the streams that ended without need. The set next ran in the fourth check.

| Scenario | Seed at `f944279` | Load | Seed at `64345df` | Load |
|---|---|---|---|---|
| `mix-all-3` | 137867302 | 111 | 342614767 | 48 |
| `device-kills-stale` | 50969823 | 107 | 1071511538 | 48 |
| `late-retry` | 386961418 | 107 | 224800046 | 50 |
| `replies` | 371330677 | 111 | 516315383 | 56 |
| `device-cut` | 774351309 | 89 | 539539151 | 70 |
| `device-one-clock` | 966035829 | 103 | 952704946 **failed** | 105 |
| `corrupt-3` | 73306549 | 107 | 1047223944 | 103 |
| `archive-3` | 773577895 | 122 | 516572521 | 168 |
| `partition-5` | 298452064 | 115 | 190760703 | 168 |
| `reimage` | 372559347 | 122 | 569370392 | 168 |
| `crash-3` | 1032488671 | 115 | 1050754491 | 168 |
| `stale-3` | 607073898 | 85 | 981789631 | 123 |
| `member-3` | 779546304 | 85 | 509397197 | 116 |
| `power-3` | 711200160 | 65 | 1056194177 **failed** | 105 |
| `device-clocks-back` | 1034548467 | 65 | 40494209 | 92 |
| `device-twin` | 63395313 | 65 | 255240022 | 57 |
| `full-3` | 859536866 | 65 | 1043744937 | 57 |
| `selftest` | 670629181 **failed** | 55 | 440184537 | 41 |
| `selftest-real-loss` | 246944118 | 56 | 116153068 | 39 |
| `heavy-5-stale` | 584813276 | 51 | 749046117 | 31 |

### Other runs

In the order in which they ended. The first two had one of the changes to the checker, and the rest had both.

| Commit | Scenario | Seed | Load | Verdict |
|---|---|---|---|---|
| `f944279` | `selftest` | 424723040 | 73 | **Failed**: a planted bug was none |
| `f944279` | `selftest-real-loss` | 659650240 | 73 | Passed |
| `f944279` | `selftest` | 286518010 | 59 | Passed |
| `f944279` | `selftest-real-loss` | 531172925 | 59 | Passed |
| `d8ce2b5` | `checkpoints-gone-archive` | 578183315 | 53 | Passed |
| `d8ce2b5` | `zombies` | 649320103 | 57 | Passed |
| `d8ce2b5` | `stand-in-3` | 473247741 | 57 | Passed |
| `d8ce2b5` | `rolling-3` | 537893809 | 57 | Passed |
| `d8ce2b5` | `zombies-empty-cut` | 61295500 | 67 | Passed |
| `d8ce2b5` | `avail-5-power` | 106349243 | 102 | **Failed** `available`: waiting for a lost machine |
| `d8ce2b5` | `mix-member-3` | 1057451356 | 104 | **Failed** `coverage`: nothing to damage |
| `d8ce2b5` | `avail-3-restart` | 568221107 | 102 | Passed |
| `d8ce2b5` | `member-abandon` | 910794216 | 114 | Passed |
| `d8ce2b5` | `full-5` | 213779184 | 115 | Passed |
| `d8ce2b5` | `corrupt-catalog` | 585272970 | 114 | Passed |
| `d8ce2b5` | `avail-half-cut` | 421318218 | 115 | Passed |
| `d8ce2b5` | `avail-mid-replace` | 175846658 | 116 | **Failed** `watch`: an ended job ran again |
| `d8ce2b5` | `slow-3` | 501981857 | 136 | Passed |
| `d8ce2b5` | `avail-add-lane-dies` | 806343381 | 136 | Passed |
| `d8ce2b5` | `checkpoints-moves-archive` | 630618973 | 127 | Passed |
| `d8ce2b5` | `device-power-stale` | 326380958 | 128 | Passed |
| `d8ce2b5` | `mix-spread` | 93660232 | 127 | Passed |
| `d8ce2b5` | `zombies-empty` | 413526093 | 100 | Passed |
| `d8ce2b5` | `checkpoints-damage-stale` | 716614307 | 115 | Passed |
| `8d84c89` | `avail-mid-replace` | 175846658 | 21 | Passed |

### Directed cases

A case is clear if its bug does not show. These ran at `4e49fa1`, once each, with a load of 40 to 225.

| Cases | Subjects | Verdict |
|---|---|---|
| Heavy | Many windows; a schedule that is too large, or unordered; many programs; the last worker, for 12 minutes; many parts; long lists of names; many small parts that spill; joint bookings; the Go test of failing wide jobs | 10 clear |
| Journal and operators | A paused follower; a node in its reserve; a follower that fills its disk; a mistyped folder; a benchmark that waits for room; the release's links | 7 clear |
| Wrong copies | A lost message, a wrong result, command, failure or call, and one that nobody sees; a false divergence | 8 clear |
| Retries and replies | A late retry; a late change; replies lost by the Go client, a slow listener or a part that is behind | 8 clear |
| Access | Revoked keys and tokens, also after a restore; replacing the authority; a stranger's replies and results; an agent that keeps the lead moving; control characters | 9 clear |
| Upgrades and archive | A checkpoint across an upgrade; a submission during one; a later field in an old journal; an S3 object cut short | 4 clear |
| Calendar | A window granted and refunded; a brief outage; the gap before maintenance; a lesser case | 4 clear |
| Circuits and Python | Misread circuits; a served backend's order; noisy shots; forks; an interrupted wait; a rejected request; a timeout of `receive`; seven lesser cases | 18 clear |
| Known issues | A clean stop after which a machine is gone; the old image of a founder | Both **show** |
| A lane that lacks a majority | It was stopped after 5 minutes, shortly before its end, since it had passed the disk allowed for it: 18 GB, where 7 were expected. No node had died, workers held under 770 MiB, and verification was catching up. | No verdict |
| Failing wide jobs, on a cluster | It too was stopped at the limit of the disk, which other runs shared, after 900 jobs. No node had died. | No verdict |

Before its fix, the founder's case ran twice more, with steps added. Emptying only the image and starting everything again brought back the job that three replicas had saved. Doing as all three nodes said left no cluster that served.

### Not checked

The other directed cases and scenarios. Cases that show only by chance ran once, not five times. Nothing here tests the rates, or 400 nodes.

## The second check

Earlier on the same day, a tester went through the promises at `977623a`, `719aec7` and `c917f07`, on 4 cores with a load of 60 to 160. Its copy of the checker added random device programs under
quotas and outages, single cut links, memory pressure and an upgrade from `ed40cd2`. Scripts held some 700 random jobs against their reruns, and tried access, containment and a worker with bad memory.
Of 41 runs of that checker, 31 passed. No acknowledged input was lost, no hash changed, and no command ran twice.

| Failure | Runs and seeds | State |
|---|---|---|
| An unchanged rerun stopped at a window's end | `wild-devices` 1 and 250, `wild-agents` 1 and 2, `wild-all` 3 and 200, `wild-calm` 4. Only the first run's failures were examined, and none came after the fix. | [Fixed](bugs/a-rerun-missed-a-windows-close.md) |
| Lost device time was charged | `wild-devices` 250, and a script | [Fixed, with limits](bugs/lost-time-was-charged.md); not run again |
| Logs stood still after a restart | `mix-all-3` 6963, and a script | [Fixed](bugs/logs-stood-still-after-a-restart.md) |
| Reruns missed a service's end, or finished later; `commands` hung | Scripts | Fixed: [the end](bugs/a-rerun-missed-a-services-end.md), [the finish](bugs/a-rerun-finished-later.md), [the hang](bugs/commands-hung-on-streamed-shots.md) |
| Not healthy after 40 s under memory pressure | `spill` 2: a replica kept lacking packs, and copies kept moving. Nothing was lost. Seeds 1 and 3 passed. | The lacking packs match [a bug that was fixed later](bugs/packs-awaited-for-minutes.md). That scenario was not kept. A stand-in, with 20 jobs of 6 MB on nodes of 1,024 MiB, spilled on every worker and was healthy within 14.3 s each time. One with 60 such jobs on two cores, more than the nodes admit, never finished its set-up. |
| Errors in the tester's own load | `wild-all` 41 and 200 | Mended |

It did not check S3, replies to agents, Go sessions, floods of callers, hostile input, a worker or agent that breaks the mesh protocol, the web page, or the rates.

## The first check

It ended at `517c736`. The runs had 8 of a machine's 32 cores, and the machine was shared with up to seven other workloads. Its load average was between 18 and 230.
No failure is put down to that: each has a cause in the record. Lengths of stalls mean little under such load, and are left out.

### What failed

| Failure | Evidence and cause | State |
|---|---|---|
| One request id named two jobs | The list held a job refused with `unknown_program`, and one that ran. With no fault, 36 programs of 1 MB and then another one twice showed it at `434cc62` and at `ed40cd2`. | [Fixed](bugs/one-request-two-jobs.md). Those steps and the seed pass at `517c736`. |
| Streams ended without need | Two seconds after a restart of everything, each new stream ended with word of a loss. The load was over by then, so no stream was owed a reply, and the run lacked what it must cover. `ed40cd2` passes the seed of `device-power`. | [Fixed](bugs/streams-ended-after-a-power-cut.md). Both seeds pass at `517c736`, on the unchanged checker. |
| Every copy of a checkpoint lost | All packs are deleted before they are archived. In one run of two, no grid could start again, and the cluster stood still. It named the cause. | [Fixed since](bugs/checkpoints-lost-to-new-disks.md) |
| Waiting for a lost machine | After a power cut, four of five nodes were up, and took no input for 20 s. Nothing was lost. | [Open](bugs/waiting-for-a-lost-machine.md) |
| An old image of a grown cluster's founder | It still forks the cluster if the client is as old as the image. | [Open](bugs/an-old-founder-forked-its-cluster.md) |

### Changes to the checker

**Kept: the lease.** The checker only counted commands that start after their window was revoked or released. [A patch](experiments/promise-checker.patch) holds them to the
[lease](leases.md): at most a second later, plus the 250 ms that the checker allows everywhere, and never in another job's window. It adds two planted bugs, for 36. Both selftests
pass with it, and a second reading found it as strict. It judged all the runs below as they ran, or from their saved records, if they had a counted device. The exceptions are the first
`mix-all-3` and `device-kills-stale`, and the two runs at `517c736` on the unchanged checker, none of which counted a late command.

Only two commands in all began after their window was given up, by 1 ms and 26 ms. So the bound held, but these scenarios hardly press on it. The directed case of a second agent, which
cancels a job while its agent is cut off, is the better evidence.

**Withdrawn: a longer load.** The ended streams were first taken for a permitted notice, and the load was made to go on for 4 s after the last fault, not 1 s. That was wrong: the notice was a
bug, and the longer load hid it. Runs with it are marked †. They make every check, but would not show that bug.

### The standard set

All 20 scenarios passed at both commits, on fresh seeds. Seven had failed at `ed40cd2`. The first set ran on the unchanged checker.

| Scenario | Seed at `434cc62` | Seed at `517c736` |
|---|---|---|
| `mix-all-3` | 248848479 | 632167068† |
| `device-kills-stale` | 671762000 | 938862745† |
| `late-retry` | 904403406 | 973670477† |
| `replies` | 973488180 | 867637527† |
| `device-cut` | 573463845 | 433649926† |
| `device-one-clock` | 1064132119 | 316021635† |
| `corrupt-3` | 972247750 | 593534350† |
| `archive-3` | 769309824 | 545004632† |
| `partition-5` | 862631624 | 27492510† |
| `reimage` | 360994255 | 540673020† |
| `crash-3` | 317724953 | 494743846† |
| `stale-3` | 101429611 | 134363735 |
| `member-3` | 1016111566 | 362790781 |
| `power-3` | 228851480 | 72012940 |
| `device-clocks-back` | 1059470685 | 592316498 |
| `device-twin` | 20560137 | 551625400 |
| `full-3` | 765187606 | 475525313 |
| `selftest` | 868839655 | 1027421417 |
| `selftest-real-loss` | 75277788 | 385898866 |
| `heavy-5-stale` | 421076635 | 1037141297 |

### Other runs

In the order in which they began. A seed fixes the faults, but not their timing. One that appears again was run to test a diagnosis or a fix.

| Commit | Scenario | Seed | Verdict |
|---|---|---|---|
| `434cc62` | `selftest` | 842973616 | Passed |
| `434cc62` | `selftest-real-loss` | 316138307 | Passed |
| `434cc62` | `device-power` | 679118829 | **Failed** `coverage`: streams ended without need |
| `434cc62` | `device-control` | 633505054 | Passed |
| `434cc62` | `checkpoints-wipes` | 514887273 | Passed |
| `434cc62` | `device-clocks` | 795509278 | Passed |
| `ed40cd2` | `device-power` | 679118829 | Passed |
| `434cc62` | `device-twin-fenced` | 281399269 | Passed |
| `434cc62` | `crash-5` | 520067338 | Passed |
| `434cc62` | `stale-5` | 790879093 | **Failed** `coverage`: streams ended without need |
| `434cc62` | `checkpoints-gone-archive` | 447547364 | Passed |
| `434cc62` | `avail-5-power` | 1061825153 | **Failed** `available`: waiting for a lost machine |
| `434cc62` | `device-cut-stale` | 896867391 | Passed |
| `434cc62` | `stale-5` | 790879093† | Passed |
| `434cc62` | `replies-stale` | 693469711† | Passed |
| `434cc62` | `device-twin-stale` | 269902985† | Passed |
| `434cc62` | `device-power` | 679118829† | Passed |
| `434cc62` | `late-retry-stale` | 606501107† | **Failed** `saved`: one request, two jobs |
| `434cc62` | `device-control-stale` | 805776529† | Passed |
| `434cc62` | `selftest` | 124797697† | Passed |
| `434cc62` | `device-one-clock-stale` | 291758832† | Passed |
| `434cc62` | `device-clocks-back-stale` | 234679959† | Passed |
| `434cc62` | `selftest-real-loss` | 796952208† | Passed |
| `434cc62` | `device-clocks-stale` | 752977461† | Passed |
| `434cc62` | `checkpoints-gone-archive` | 243972321† | **Failed** `recovery` and `readable`: every copy of a checkpoint lost |
| `434cc62` | `device-kills` | 75375659† | Passed |
| `434cc62` | `reimage` | 418315108† | Passed |
| `517c736` | `device-power` | 679118829 | Passed |
| `517c736` | `stale-5` | 790879093 | Passed |
| `517c736` | `late-retry-stale` | 606501107 | Passed |

### Directed cases

A case is clear if its bug does not show. At `434cc62`, all 114 that were run were clear:

| Area | Subjects |
|---|---|
| Recovery | An accepted loss that drops the best log, meets a slow survivor, splits a cluster, or harms a sound lane; a passing error at a start; a restore with old workers, or with old damage |
| Archive | A missing receipt; damage that the check missed; an archive that is unmounted, mounted late or another cluster's; an S3 object cut short; creating an object once |
| Retries and replies | A late retry; a late attempt that undoes a change; replies lost with their holders, by a slow listener, by the Go client, or by a part that is behind |
| Operators | An edited number of replicas; overwritten keys; a node replaced by itself; the wrong cluster; a mistyped folder; replacing the authority; `may-stop` |
| Access | A revoked node's key; a revoked token at a cut-off node; the first token; revocations after a restore; a stranger's replies and results; control characters |
| Overload | A long top level; a lasting outage's notices; a group that fails together; large arguments, results and orders to stop; a caller with no token; one small `Send`; unread answers and replies; waiting commands |
| Devices | A second agent; a successor's old windows; wrong clocks; a command in another job's window; queued commands; a busy part; an unordered schedule; a command that fills or holds a provider; a late shot; a Qiskit job that outlives its window |
| Slow nodes | A slow worker; workers cut off from their lane; slow syncs; an agent that keeps the lead moving |
| Replay and upgrades | A false divergence; a wide job; a later field in an old journal; a checkpoint across an upgrade; a submission during one; reruns that mix devices or invent answers |
| Calendar and language | A window granted and refunded; a brief outage; the gap before maintenance; a mailbox's order; and three lesser cases |
| Circuits and Python | Arithmetic on bits; literals, projectors, durations and other misread circuits; a served backend's order; noisy shots; forks; an interrupted wait; a late answer; a session's memory and rejected requests |

At `517c736`, 37 more were clear:

| Area | Subjects |
|---|---|
| Wrong copies | A lost message, a wrong result, command, failure or call, and one that nobody sees |
| Retries and calls | Retries with another answer; a failed `Send`; a revocation in a batch; closing from a callback; one researcher's sessions |
| Journal | A bad sector; a sick disk; a wiped leaver; a checkpoint that nobody holds; a cancelled job that never ends; a sparse tape; `diff` |
| Hangs | An interrupted `add-journal`; one untrusted node; a silent replay machine; a silent archive |
| Devices | A suspended agent; released windows; devices never forgotten; the largest settings; a silent device; shots that fit |
| Python | A long batch; a timeout of `receive`; five lesser cases |

Two cases still showed their bug at `517c736`, as expected: a clean stop after which a machine is gone, and the old image of a founder.

Cases that show only by chance were run five times, and were clear each time: at `434cc62` the caller with no token, the edited number of replicas and the part that is behind; at `517c736`
the slow listener and the queued commands.

### Not checked then

Nineteen of the 181 directed cases (nine more are scenarios above). Among them are the four heaviest: many windows, too large a schedule, many programs, and a lane that lacks a majority. The outside checker's other scenarios.
`reimage` and `device-one-clock`, which failed by chance at `ed40cd2`, ran three times and twice, not five times. Nothing here tests the rates, or 400 nodes.
