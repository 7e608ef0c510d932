# The promise check after the last fixes

The outside checker records what clients send and get back while real nodes fail under load, and holds the record against each promise. Whoever ran it (a model) wrote none of the product.
**No run showed a loss, a wrong result, a command that ran twice or a replay that differed.** Eleven runs failed, each on a time limit, a wait or what it must cover. The soak was stopped before its verdict.

| Checker | Scenarios run | Runs | Passed | Load |
|---|---|---|---|---|
| The outside one | 125 of 129 | 136 | 127 | 4,323,744 acknowledged messages |
| `reprise audit` | 11 of 11 | 11 | 8 | 555,108 inputs, without the soak's |

Each run had a fresh seed, and the newest commit that had been built, from 14623fcc to 85effa1d. Of them, 71 began on 50abe7ec or later, after which only the benchmark's code and tests changed.
Up to thirteen clusters shared 4 to 21 cores with other work, on a machine of 32 at a load of 50 to 435. Four fifths of the runs kept their data in memory, and so say nothing of real syncs. Those with power cuts were among them.

## What failed

A later pass clears none of these. The load is the machine's at the run's end.

| Scenario | Load | Failed | Cause |
|---|---|---|---|
| `mix-all-3` | 176 | `recovery`, `replay`, `coverage` | The machine. Nodes were "too busy to answer" for over 40 s, and a replay was stopped at 83%. |
| `late-copies` | 149 | `replay` | The machine. Two replays were stopped at their time limit, with no difference so far. |
| `device-kills-stale` | 153 | `recovery` | The machine. The cluster was healthy, but the final reading and replays passed the scenario's 300 s. |
| `users-mix-3` | 150 | `recovery`, `coverage` | The machine. Both scripts succeeded, the last of them 1 s before the limit, so the jobs were never listed. Their folder held the nodes' data, which grew to 262 MB. |
| `study-mix-3` | 152 | `coverage` | The machine. The call that fails a provider met a killed node, and no job was terminated by a device. |
| `years-horizon` | 156 | A planted error was not caught | The record passed. The checker's 2 s reads of the log stood still at epoch 588, so the horizon did too, and no dry run had to list one of its kept jobs. We infer a slow derivation of lost records, and did not show it. |
| `avail-5-restarts` | 260 | `available` | A node took 2 s to start, and the next was killed after 1.5 s. So three of five were down at once, and the lanes [waited for `cluster lost`](limits.md#a-machine-that-never-returns), which restored service. |
| `avail-5-power` | 323 | `available` | The same limit, which this scenario always meets. The cluster served again after `cluster lost`. |
| `rules-spare` | 391 | `spare` | After one of nine losses of a worker, a reply took 206 ms where 188 were allowed. The other eight took 34 to 106 ms, and replies before a loss up to 101. |
| `audit overload` | 273 | `timing` | A flood of starts, with no fault, stalled a route for 2.1 s where 1 s is allowed. |
| `audit hostile` | 229 | `timing` | `large_program` stalled a route for 462 ms where 200 are allowed. The other 32 stalls were at most 122 ms. |

The first six ran on four cores that were shared with compilers and tests, with up to three scenarios at once. Each passed later, with more cores.
We started the nodes of the first four again from their folders, and replayed each whole journal on one worker without that time limit. Every epoch matched, in 5 to 12 s.

**The last three are not traced.** A crowded machine is the likely cause, but none ran again on a quiet one, so the product is not ruled out. Their other checks passed.

## What was not run

- `heavy-5` and `heavy-5-stale` need eight quiet cores and 8 GB each. So no outside run reached a heavy lane.
- `device-power-stale` and `checkpoints-moves-stale` were left out for lack of time.
- The soak went through its 16 faults in 30 minutes, and its largest node held at most 610 MiB when sampled. We killed it for lack of time during its last replays. It had saved no history, so **nothing of it was judged**.
- The checker does not cover scale, speed, S3, the web page, or upgrades from releases before 794c98bf.

## Changes to the checker

No change of the product had broken it. [short-faults-checker.patch](experiments/short-faults-checker.patch) only adds six scenarios.
The last check had lengthened three faults from about 6 to 15.5 s, to outlast an agent's silence. The `-short` scenarios keep the old length, and both lengths passed.

## What the rewrite of the manual lost

We read the old and the new README, and thirteen pages, side by side. Of the specification we read the changed words. We did not compare the language, the tutorial or the appendix.
The brief's five promises stand as they were. 8621a4f6 put these right, from the old text and without new trials:

| The rewrite had | Statement |
|---|---|
| Made false | Journal nodes store "only the hashes of tokens". They also keep logins' refresh tokens, encrypted. |
| Dropped a condition of | `reprise cluster` works without a majority, unless keys are sealed. A recovery stops the old lineage, once it hears. A late result is delivered, until the agent closes its window. |
| Lost, on failures | Work is usually taken over within half a second, and a runner's scripts after 6 s. Logical time never stops. A script's command is repeated only if it was cut off. A schedule's member that no worker could run in time is cancelled. |
| Lost, on history | The archive's copy is checked before the local one is deleted. A founding never replaces a history. |
| Lost, on access | A revocation ends open calls. A restore keeps refusing removed nodes and revoked keys. An agent hears of no other provider's devices. `reprise web` keeps the token from the browser. Others' bookings show only as taken time. |
| Lost, on operations | `may-stop` holds off repairs and stand-ins for 30 minutes. Repairs wait while a third of the journal nodes are silent. `finalize` is refused beside an old node. |

Some promises now stand only in the journal's fine points: deleting history resumes after a crash, a command that finishes after it was told to stop keeps its outcome, and the repeat of an accepted submission is never refused for a rate.
"No caller or job may starve another" became "A researcher who reaches a limit waits. Others do not". The README's known issues contradict both.

## Every run

In the order of their ends. The scenarios with `upgrade` in their names begin on 794c98bf. The self-tests passed by catching their planted errors.

| Scenario | Commit | Seed | Data | Load | Result |
|---|---|---|---|---|---|
| `rules-recover-archive` | 14623fcc | 858491368 | Disk | 109 | Passed |
| `years-disaster` | 14623fcc | 246953104 | Memory | 131 | Passed |
| `mix-all-3` | 14623fcc | 1025591520 | Memory | 176 | **Failed** |
| `study-mix-3` | 14623fcc | 237206252 | Disk | 152 | **Failed** |
| `years-horizon` | 14623fcc | 963029489 | Memory | 156 | **Failed** |
| `years-plans` | 14623fcc | 338088563 | Disk | 152 | Passed |
| `users-mix-3` | 14623fcc | 248492098 | Memory | 150 | **Failed** |
| `booked-restore` | 14623fcc | 229644733 | Memory | 138 | Passed |
| `late-copies` | 14623fcc | 927662173 | Disk | 149 | **Failed** |
| `rules-selftest` | 73ab549e | 757877977 | Memory | 143 | Passed |
| `device-kills-stale` | 14623fcc | 582938597 | Memory | 153 | **Failed** |
| `standby-gentle` | 73ab549e | 626219777 | Disk | 155 | Passed |
| `avail-half-cut` | 73ab549e | 423640623 | Memory | 154 | Passed |
| `upgrade-mix-5` | 85a0325e | 704220017 | Disk | 116 | Passed |
| `users-runners-mix` | 85a0325e | 654970010 | Memory | 121 | Passed |
| `years-signon` | 85a0325e | 113858100 | Disk | 106 | Passed |
| `years-join` | 85a0325e | 87052049 | Memory | 113 | Passed |
| `study-full` | 0fc22335 | 852211869 | Memory | 97 | Passed |
| `study-repair` | 0fc22335 | 916233934 | Disk | 82 | Passed |
| `study-stale` | 0fc22335 | 768045046 | Memory | 76 | Passed |
| `study-sweeps` | 0fc22335 | 1044340848 | Disk | 59 | Passed |
| `study-selftest` | b13780d1 | 499070969 | Memory | 58 | Passed |
| `rules-drain` | b13780d1 | 846954502 | Memory | 60 | Passed |
| `users-selftest` | b13780d1 | 461178890 | Disk | 52 | Passed |
| `rules-empty` | b13780d1 | 246767154 | Memory | 57 | Passed |
| `rules-replies` | b13780d1 | 606305837 | Disk | 77 | Passed |
| `users-late-release` | 8621a4f6 | 176615962 | Disk | 73 | Passed |
| `users-elections-3` | b13780d1 | 321204001 | Memory | 72 | Passed |
| `partition-3` | 8621a4f6 | 568545736 | Memory | 84 | Passed |
| `study-zones` | 8621a4f6 | 1041609393 | Memory | 137 | Passed |
| `device-twin` | 8621a4f6 | 175877320 | Memory | 209 | Passed |
| `users-devices` | 8621a4f6 | 670096858 | Disk | 213 | Passed |
| `mix-member-5` | 8621a4f6 | 164312076 | Memory | 251 | Passed |
| `full-5` | 6f0d2cdf | 732400986 | Disk | 266 | Passed |
| `device-one-clock` | 6f0d2cdf | 660565118 | Memory | 331 | Passed |
| `device-cut-stale` | 8621a4f6 | 770723636 | Memory | 340 | Passed |
| `stand-in-5` | 6f0d2cdf | 123788365 | Memory | 327 | Passed |
| `study-dead-lane` | 6f0d2cdf | 709691370 | Memory | 322 | Passed |
| `stale-5` | 6f0d2cdf | 202934864 | Disk | 322 | Passed |
| `late-retry` | 6f0d2cdf | 1017967300 | Memory | 298 | Passed |
| `rolling-5` | 6f0d2cdf | 231861343 | Memory | 293 | Passed |
| `far-stale` | 6f0d2cdf | 27598082 | Memory | 262 | Passed |
| `rules-mix-3` | 6f0d2cdf | 913838156 | Disk | 222 | Passed |
| `booked-recover` | 6f0d2cdf | 907339168 | Memory | 215 | Passed |
| `upgrade-mix-3` | 6f0d2cdf | 558349419 | Memory | 207 | Passed |
| `device-control` | 0a733afc | 449857880 | Memory | 215 | Passed |
| `rules-lone` | 0a733afc | 526724375 | Memory | 212 | Passed |
| `full-3` | 0a733afc | 518467326 | Memory | 233 | Passed |
| `avail-3-restart` | 0a733afc | 349907689 | Memory | 236 | Passed |
| `stand-in-3` | 0a733afc | 770984359 | Memory | 250 | Passed |
| `selftest` | 0a733afc | 24205636 | Memory | 246 | Passed |
| `device-cut` | 0a733afc | 339257282 | Disk | 246 | Passed |
| `slow-3` | 0a733afc | 912807871 | Memory | 240 | Passed |
| `avail-add-lane` | 0a733afc | 807289867 | Disk | 247 | Passed |
| `stale-3` | 0a733afc | 296187655 | Memory | 256 | Passed |
| `avail-5-restarts` | 0a733afc | 256173367 | Memory | 260 | **Failed** |
| `device-clocks-stale` | 0a733afc | 669331598 | Memory | 272 | Passed |
| `device-power` | 0a733afc | 635292470 | Memory | 276 | Passed |
| `archive-3` | 0a733afc | 567450647 | Memory | 276 | Passed |
| `avail-half-cut-short` | 0a733afc | 278890816 | Memory | 276 | Passed |
| `replies` | 0a733afc | 923419624 | Disk | 277 | Passed |
| `growing` | 0a733afc | 808144630 | Memory | 269 | Passed |
| `audit overload` | 0a733afc | 612640934 | Memory | 273 | **Failed** |
| `zombies` | 0a733afc | 84965525 | Memory | 330 | Passed |
| `study-power-4` | 0a733afc | 396042285 | Memory | 337 | Passed |
| `checkpoints-gone-archive` | 0a733afc | 947822057 | Memory | 337 | Passed |
| `checkpoints-moves` | 0a733afc | 865347992 | Memory | 348 | Passed |
| `partition-5-short` | 0a733afc | 923569679 | Memory | 420 | Passed |
| `checkpoints-moves-archive` | 0a733afc | 611044675 | Memory | 420 | Passed |
| `mix-5` | 0a733afc | 456487755 | Disk | 420 | Passed |
| `years-horizon` | 0a733afc | 889169033 | Memory | 426 | Passed |
| `rules-recover-archive` | 50abe7ec | 1069084109 | Memory | 425 | Passed |
| `archive-5` | 0a733afc | 104111267 | Memory | 425 | Passed |
| `years-disaster` | 50abe7ec | 320370494 | Disk | 392 | Passed |
| `users-mix-3` | 0a733afc | 188847967 | Memory | 390 | Passed |
| `avail-5-restarts` | 50abe7ec | 767623906 | Memory | 386 | Passed |
| `late-copies` | 50abe7ec | 314656236 | Memory | 383 | Passed |
| `study-mix-3` | 0a733afc | 339241902 | Memory | 383 | Passed |
| `booked-restore` | 50abe7ec | 165176188 | Memory | 383 | Passed |
| `mix-all-3` | 50abe7ec | 853043984 | Memory | 402 | Passed |
| `years-plans` | 50abe7ec | 446585599 | Disk | 418 | Passed |
| `rules-partition-3-short` | 50abe7ec | 1070601593 | Memory | 421 | Passed |
| `device-clocks` | 50abe7ec | 647200875 | Memory | 435 | Passed |
| `corrupt-5` | 50abe7ec | 1067090828 | Memory | 416 | Passed |
| `rules-recover` | 50abe7ec | 788452350 | Disk | 403 | Passed |
| `mix-3` | 50abe7ec | 1027211907 | Memory | 396 | Passed |
| `users-runners` | 50abe7ec | 654888755 | Memory | 409 | Passed |
| `power-5` | 50abe7ec | 764326186 | Memory | 409 | Passed |
| `far-upgrade` | 50abe7ec | 1023909711 | Memory | 390 | Passed |
| `standby-harsh` | 44e499de | 617940860 | Memory | 389 | Passed |
| `crash-3-short` | 44e499de | 216841953 | Disk | 389 | Passed |
| `checkpoints-damage` | 44e499de | 451955264 | Memory | 399 | Passed |
| `audit outage` | 44e499de | 1060172475 | Memory | 395 | Passed |
| `member-5` | 44e499de | 156195565 | Memory | 395 | Passed |
| `upgrade-power-3` | 44e499de | 598238516 | Memory | 366 | Passed |
| `mix-spread` | 44e499de | 608816422 | Memory | 395 | Passed |
| `partition-5` | 44e499de | 513436428 | Disk | 395 | Passed |
| `reimage-later` | 44e499de | 784831123 | Memory | 394 | Passed |
| `audit disks` | 44e499de | 560722400 | Memory | 398 | Passed |
| `crash-5` | 44e499de | 50655750 | Memory | 406 | Passed |
| `audit agents` | 44e499de | 970175804 | Memory | 390 | Passed |
| `device-kills` | 44e499de | 357464626 | Memory | 374 | Passed |
| `audit telemetry` | 44e499de | 580951516 | Memory | 345 | Passed |
| `partition-3-short` | 44e499de | 815349155 | Memory | 320 | Passed |
| `corrupt-3` | 44e499de | 229890050 | Disk | 296 | Passed |
| `far-elections` | 44e499de | 788537070 | Memory | 296 | Passed |
| `audit members` | 44e499de | 972668900 | Memory | 296 | Passed |
| `member-3` | 85effa1d | 345963842 | Memory | 285 | Passed |
| `mix-all-5` | 44e499de | 773053756 | Memory | 296 | Passed |
| `zombies-empty-cut` | 85effa1d | 442284155 | Memory | 302 | Passed |
| `avail-add-lane-dies` | 85effa1d | 527873060 | Memory | 299 | Passed |
| `zombies-empty` | 85effa1d | 1006322666 | Memory | 295 | Passed |
| `checkpoints-gone` | 85effa1d | 351306787 | Memory | 316 | Passed |
| `device-clocks-back` | 85effa1d | 442264877 | Memory | 318 | Passed |
| `avail-5-two-gone` | 85effa1d | 988505667 | Memory | 316 | Passed |
| `avail-mid-replace` | 85effa1d | 805845459 | Memory | 330 | Passed |
| `audit zones` | 85effa1d | 284933703 | Memory | 361 | Passed |
| `users-replies` | 85effa1d | 951465587 | Memory | 361 | Passed |
| `reimage` | 85effa1d | 128221377 | Disk | 360 | Passed |
| `far-mix` | 85effa1d | 481564668 | Memory | 364 | Passed |
| `member-abandon` | 85effa1d | 37951732 | Memory | 367 | Passed |
| `selftest-real-loss` | 85effa1d | 479534836 | Disk | 392 | Passed |
| `power-3` | 85effa1d | 222064506 | Memory | 396 | Passed |
| `rules-spare` | 85effa1d | 901779564 | Memory | 391 | **Failed** |
| `mix-member-3` | 85effa1d | 1010249782 | Memory | 378 | Passed |
| `audit nodes` | 0a733afc | 713837519 | Memory | 378 | Passed |
| `audit memory` | 85effa1d | 729299865 | Memory | 378 | Passed |
| `checkpoints-wipes` | 85effa1d | 411787972 | Memory | 370 | Passed |
| `users-elections-5` | 85effa1d | 408801696 | Memory | 360 | Passed |
| `crash-5-short` | 85effa1d | 961261293 | Memory | 351 | Passed |
| `rolling-3` | 85effa1d | 1027880884 | Memory | 328 | Passed |
| `avail-5-power` | 85effa1d | 234083061 | Memory | 323 | **Failed** |
| `crash-3` | 85effa1d | 956703486 | Disk | 319 | Passed |
| `device-twin-fenced` | 85effa1d | 901613838 | Memory | 284 | Passed |
| `corrupt-catalog` | 85effa1d | 299499720 | Memory | 280 | Passed |
| `rules-partition-3` | 85effa1d | 863321385 | Memory | 263 | Passed |
| `replies-stale` | 85effa1d | 813497667 | Memory | 249 | Passed |
| `audit hostile` | 85effa1d | 690054077 | Memory | 229 | **Failed** |
| `device-one-clock-stale` | 85effa1d | 668829247 | Memory | 227 | Passed |
| `device-clocks-back-stale` | 85effa1d | 249012476 | Memory | 217 | Passed |
| `late-retry-stale` | 85effa1d | 432381890 | Memory | 210 | Passed |
| `upgrade-users` | 85effa1d | 602413993 | Memory | 176 | Passed |
| `device-control-stale` | 85effa1d | 1003274648 | Disk | 157 | Passed |
| `device-kills-stale` | 85effa1d | 234204419 | Memory | 118 | Passed |
| `device-twin-stale` | 85effa1d | 226955869 | Memory | 125 | Passed |
| `checkpoints-damage-stale` | 85effa1d | 686505398 | Memory | 134 | Passed |
| `audit soak` | 8621a4f6 | 106156206 | Disk | 95 | **Stopped** |

## Two of the late runs, on a quiet machine

`audit overload` and `audit hostile` had missed limits on waits at a load of over 220. Each ran once more with its seed, on 32 idle cores at `7a9d083f`. Our limit of 170 s ended both before their verdicts, so **neither failure is cleared.**

`hostile` had compared no wait by then. `overload` had made ten comparisons, and broken no limit on waits. But it showed two things that are open:

- Its stampede of starts was no overload there: none of about 2,990 was refused. The scenario counts that as a failure, so it cannot pass on so large a machine.
- Its largest node held 2,349 MiB. An earlier run had failed the limit of 2,048 with 2,107. This is not traced, and the limit was not judged here.
