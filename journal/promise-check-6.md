# The promise check for files, zones, repair, overload, sweeps and search

The [outside checker](promise-check.md) records what clients send and get while nodes fail under load, and judges that record. Whoever ran it wrote none of the product.
[Its patch](experiments/semantics-4-checker.patch) had the `rules-*` and `users-*` scenarios of [the last check](promise-check-5.md), and now adds nine `study-*`.

The standard set ran without the patch, and passed 20 of 20. Of 63 runs in all, 15 [failed](#what-failed). Two of those showed one bug in the product, now fixed: a full disk ended scripts for good.
No run showed a loss. One short answer of `ReadReplies` is put down to the checker by reading, and not by proof.

## The new promises

"Not checked" means not by this check, whatever the repository's own tests cover. `study-selftest` plants 35 errors in a clean record, at least one for each new check, and passes only if all are caught.
Every earlier check also judges each new scenario.

| Promise | Checked by |
|---|---|
| An acknowledged file is kept through power cuts, old and empty disks, archiving, and the replacement of all its holders. | `stored`: no node may call it missing, and two read it back in the end. |
| A read gives only the file's own bytes, from any offset. A script's outputs are its last saves. | `whole`, `outputs`. Files have 0 bytes to just over one piece. |
| Only those who may see a job read its files or find it. | `guarded`. A stranger also names the hash through a job of her own. |
| Losing one zone of three leaves a majority of each lane and two copies of each part, and the cluster says so truly. | `zones`, and `available` (5 s) while each zone is killed, paused or cut off |
| A silent journal node is replaced unaided, unless it has a lease or repair is paused. | `repair`, with `replace_after` at 4 s and 30 s more allowed |
| Of nodes or zones that stand in for each other, one gets a lease, which ends after its restart. | `may-stop`: three ask at once. |
| Four replicas start unaided after a power cut that takes one machine, and lose nothing, even if another has an old disk. | `available` (20 s) and `saved` in `study-power-4`. One run served after 4.1 to 4.7 s. |
| Messages that are refused or left `unsaved` still arrive once and in order. What a partial `Send` calls saved is saved. | `flood`, through plain calls, Go and Python, to jobs that lack the fuel |
| A dead lane gets no new jobs, and holds up no messages to another. | `dead-lane`, with limits of 3 s and 5 s |
| Full disks recover unaided once the archive is back, and scripts wait for that. | `available` (60 s) and `outputs` in `study-full`. One run served after 4.1 s. |
| Each row of a sweep has its own outcome. No command runs a row twice, and a kept row is not run again. | `rows` and `row-once`, from a device's own file, and from simulated rows that spell their values. A session does try a cut or lost row again. |
| A search at any node lists each job that met it, once, and no other. A changed tag counts at once, and an old change that is sent again undoes nothing. | `search`, `tags` |
| Sharing can be read-only, can name a project, and can be undone. | `sharing`, on a live and an ended job: at once for `GetJob` and lists, and within 3 s for files, sources, messages and open logs |
| The route's targets for latency and rate; a zone's loss within 0.5 s; goodput and bystanders under overload | Not checked: the machine is busy, and probes are 100 ms apart. |
| Postponed bookings; prices of messages; overload by a lack of cores | Not checked |
| Repair holds back while much is down; six replicas; `prefer-zone`, `balance`, admission, a removed machine's keys, and alerts | Not checked |
| Files of many pieces, damaged pieces, `files_mib`, files after a restore or in evidence, `reprise.map`, and runners' `--cores` | Not checked |
| Qiskit's primitives and their spreading; search by device, settings, fault or date; `metric`; changes of a project's members; replies after an unshare; the web page | Not checked |

## What failed

| Run | Wrong | Cause | Change |
|---|---|---|---|
| The first `study-full` | **The product** | On a full disk, a script with an input of 200 kB failed for good. | Scripts wait under 320 MiB free ([files](files.md)). |
| The second | **The product** | A disk that fills has 459 to 320 MiB free first, where four such scripts still failed. | Files under 768 KiB always wait. The third run passed with the judge unchanged. |
| The first, again | The checker | It shrank disks whose logs were too small to give back the 6 MiB that they lacked. | The log itself now fills 120 MiB. |
| The first three `study-selftest` | The checker | Its new clients reused the ledgers' tags, made results too large for lists, swept an analog device, misread a row's `extra`, and flooded too slowly. | Each client was mended. |
| The first `study-dead-lane` | The checker | Its plain client tried a paused node twice, for 3 s each. Go's longest wait was 1.1 s. | It goes on at a node that answers. |
| The first `study-zones` | The checker, on a busy machine | With 14 nodes on two cores, reading back the files went on for at least 18 of the 25 s in which jobs must end. | Files are read back after that. |
| The first `study-mix-3` | The checker | It tried to damage a disk that it had just wiped. | It passes over a disk that is still empty from that wipe. |
| The first `users-devices` | The checker | A paused agent got SIGHUP when the shell that had started the checker ended. A paused `sleep` gets the same. This also fits the event that the last check could not explain. | The checker runs under `setsid`. |
| The second `users-devices` | The checker | It paused the agent for 6.5 s inside two commands of 250 ms, and counted that against their quota. | Its own pauses do not count against a quota. The saved record then passes. |
| `users-runners-mix` | The checker | `reprise run` was interrupted inside a line, and ended that line before its own output. | A screen may have one line end that the log lacks. The saved record then passes. |
| The first `rules-selftest`, `rules-replies`, `rules-mix-3` and `rules-partition-3` | The checker | `Share` is now logged as an `amendment`. | It demands that act, with the same author. |
| That `rules-selftest`, again | Probably the checker | `ReadReplies` lacked a job's first reply, which the stream had. The checker gave `Send` and `ReadReplies` one `after_epoch`, but a message may lie in that epoch, and a reading begins after it. The epoch was not recorded. Its 45 s of retries also left no stream to judge. | It reads from one epoch earlier, and judges streams when the faults end too. |

## Second reading

| Changed check | Verdict |
|---|---|
| `printed` | Right for a cut line, but it also let an invented blank line pass. The extra line end must now close a line that has begun. |
| `charge` | The old check was wrong: it took a paused device's clock for use. Only the part of a pause inside a command is excused. |
| `author`, `chaos` | As strict. The act's whole text and author are compared, and a disk with any file is still damaged. |
| `heard` | The old check was wrong. Its epoch came from an answer of `Send`, so it could still be open, and `ReadReplies` begins "from the next epoch on". Both clients and scripts subtract one. That this caused the short answer is likely, but unproved. |
| `flood` | Its jobs are new and no ledgers. It demands each saved message once and in order, and no rejection. |
| A continuation's rows | The old sum was wrong for a row in flight, but the new count excused a session that holds rows back. The test now bounds the results that were taken and not passed on. |
| Mapped steps | The marker rightly moved, as a helper with other globals is refused. After 12 s, though, the helper is cancelled before the script waits for it. A new test cancels it during the wait. |
| The audit's foreign agent and time to read back | As strict. Only the refusal passes, within the same patience. A run of under 10 minutes keeps its limit. |
| `ignoresLeaversLog` | It adds a planted bug, and leaves the sound model as it was. |

The other tests that lost lines follow new signatures or limits, gain cases, or drop the mark of a known bug. The roster's test allows a worker without a lane only where all lanes are full. None hides a bug.

## Every run

Each cell has the seed, and in brackets the load of the 32 shared cores at the run's end. Every seed was fresh, and a run passed unless it says otherwise. A scenario had two to four cores.
From `3118e416` on, all but `heavy-5-stale` ran with `GOMAXPROCS=2`. A failed scenario ran again only after the change above.

| Scenario | `d0b70788` | `399d242f` | `3118e416` | `2db4c1f6` | `91dd623a` |
|---|---|---|---|---|---|
| `archive-3` |  |  | 718393966 (51) |  |  |
| `corrupt-3` |  |  | 169226183 (46) |  |  |
| `crash-3` |  |  | 1048937254 (65) |  |  |
| `device-clocks-back` |  |  | 397906795 (66) |  |  |
| `device-cut` |  |  | 100651678 (60) |  |  |
| `device-kills-stale` |  | 705543855 (134) |  |  |  |
| `device-one-clock` |  |  | 186319631 (44) |  |  |
| `device-twin` |  |  | 466112078 (68) |  |  |
| `full-3` |  |  | 277635290 (70) |  |  |
| `heavy-5-stale` |  |  |  |  | 139479503 (68) |
| `late-retry` |  | 214728584 (134) |  |  |  |
| `member-3` |  |  | 907260796 (67) |  |  |
| `mix-all-3` |  | 457584434 (138) |  |  |  |
| `partition-5` |  |  | 934029225 (51) |  |  |
| `power-3` |  |  | 614842697 (69) |  |  |
| `reimage` |  |  | 423798187 (60) |  |  |
| `replies` |  | 270571280 (134) |  |  |  |
| `selftest` |  |  | 533340046 (68) |  |  |
| `selftest-real-loss` |  |  | 297037793 (69) |  |  |
| `stale-3` |  |  | 76905206 (68) |  |  |
| `rules-drain` |  |  |  |  | 1002280376 (60) |
| `rules-empty` |  |  |  |  | 388867265 (46) |
| `rules-lone` |  |  |  |  | 1024769283 (51) |
| `rules-mix-3` |  |  |  |  | 895097195 (60) **failed**; 1018664005 (26) |
| `rules-partition-3` |  |  |  |  | 52410497 (63) **failed**; 766849275 (61) |
| `rules-recover` |  |  |  |  | 174845018 (55) |
| `rules-recover-archive` |  |  |  |  | 190357163 (40) |
| `rules-replies` |  |  |  |  | 607222619 (66) **failed**; 530897239 (58) |
| `rules-selftest` |  |  |  |  | 276513585 (61) **failed**; 791417399 (37) |
| `rules-spare` |  |  |  |  | 498125150 (43) |
| `study-dead-lane` | 844791652 (46) **failed** | 656387970 (185) |  |  |  |
| `study-full` | 298283509 (118) **failed** |  | 45711893 (75) **failed** | 838123399 (70) |  |
| `study-mix-3` |  | 862587503 (139) **failed** |  |  | 838850096 (73) |
| `study-power-4` | 974555650 (89) |  |  |  | 199034684 (83) |
| `study-repair` | 441048311 (71) |  |  |  | 1017416771 (78) |
| `study-selftest` | 977520361 (36) **failed**; 786547960 (42) **failed**; 297800937 (37) **failed**; 323775324 (38) |  |  |  | 424553124 (81) |
| `study-stale` |  | 420549355 (153) |  |  |  |
| `study-sweeps` |  | 664608067 (153) |  |  |  |
| `study-zones` | 1070241502 (163) **failed** |  | 582252575 (67) |  |  |
| `users-devices` |  |  |  | 342265800 (77) **failed** | 243082019 (58) **failed** |
| `users-elections-3` |  |  |  | 84680555 (67) |  |
| `users-elections-5` |  |  |  | 181413165 (64) |  |
| `users-mix-3` |  |  |  | 720212132 (90) |  |
| `users-replies` |  |  |  | 315874617 (60) |  |
| `users-runners` |  |  |  | 29045531 (96) |  |
| `users-runners-mix` |  |  |  | 38280862 (59) **failed** |  |
| `users-selftest` |  |  |  | 1049358279 (68) |  |

## After the last fixes

All 37 scenarios of `standard`, `users` and `study` passed at `94153553`, in one run each, 13 at a time on 32 cores with `GOMAXPROCS=2`.

| Scenario | Seed |
|---|---|
| `archive-3` | 760640862 |
| `corrupt-3` | 411655814 |
| `crash-3` | 399474794 |
| `device-clocks-back` | 1007451406 |
| `device-cut` | 691375781 |
| `device-kills-stale` | 478613292 |
| `device-one-clock` | 452935223 |
| `device-twin` | 463837674 |
| `full-3` | 268920919 |
| `heavy-5-stale` | 949913268 |
| `late-retry` | 739035970 |
| `member-3` | 211340332 |
| `mix-all-3` | 63764297 |
| `partition-5` | 77064398 |
| `power-3` | 919941941 |
| `reimage` | 192825068 |
| `replies` | 870309076 |
| `selftest` | 606097371 |
| `selftest-real-loss` | 313230104 |
| `stale-3` | 432455448 |
| `study-dead-lane` | 461433322 |
| `study-full` | 793057541 |
| `study-mix-3` | 995800703 |
| `study-power-4` | 469090284 |
| `study-repair` | 1033436227 |
| `study-selftest` | 811279727 |
| `study-stale` | 110825036 |
| `study-sweeps` | 827745687 |
| `study-zones` | 347790466 |
| `users-devices` | 488968418 |
| `users-elections-3` | 237802058 |
| `users-elections-5` | 799608459 |
| `users-mix-3` | 535483506 |
| `users-replies` | 284595288 |
| `users-runners` | 634734397 |
| `users-runners-mix` | 274254865 |
| `users-selftest` | 697834664 |
