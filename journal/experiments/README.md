# Experiments

The code of designs that were measured and lost. Each entry named here has the numbers. The patches are records, not finished code:
check out the commit beside one, and then `git apply` it.

| Item | Tries | Applies to | Entry |
|---|---|---|---|
| [causal-past/](causal-past) | Counts the inputs that deriving only a job's causal past would have to run | The present code | [one-job](../one-job.md) |
| [leaderless/](leaderless) | Crossings that never wait, and workers that order their own inputs, on real processes | The present code | [leaderless](../leaderless.md) |
| [pinned-zones.py](pinned-zones.py) | No design, but a rig: a benchmark whose zones' workers each share some cores | The present code | [shared-cores](../shared-cores.md) |
| [thin-corvane.json](thin-corvane.json) | No design, but a workload: the jobs and windows of `corvane` with few messages, to time the checks at a large scale on few cores | The present code | [bench](../bench.md#the-checks-at-ten-times-the-load) |
| [inlane.patch](inlane.patch) | Three copies with one feed and one report a beat, as a program of its own. It won, and the product follows it. Run it with `go run ./journal/experiments/inlane -dir DIR`. | `09fbddb7` | [one-feed](../one-feed.md) |
| [placements.patch](placements.patch) | Workers beside replicas, callers in their service's lane, and a split job in few lanes, with counters of frames by type. Its package `try` lists the switches. | `811417a5` | [separate-machines](../separate-machines.md#what-lost) |
| [punctual-rounds.patch](punctual-rounds.patch) | Kernel timers for short waits, and one account for each round of shards | `4a350484` | [one-feed](../one-feed.md#what-lost) |
| [beat-by-load.patch](beat-by-load.patch) | A beat that jitter cannot lengthen past 1 ms | `2ce8d186` | [who-leads](../who-leads.md#the-beat-which-stayed-at-first) |
| [moving-leads.py](moving-leads.py) | No design, but a timer of routes while a lead moves or its holder dies | Either binary | [who-leads](../who-leads.md#measured) |
| [giant-probe.patch](giant-probe.patch) | A probe of actors' turns, with switches for the beat and for a lane that stays on one goroutine | The commit that added it | [where-a-giant-job-waits](../where-a-giant-job-waits.md#what-lost) |
| [route-probe.patch](route-probe.patch) | A probe that times each stage of a route, with a switch for each variant | `811417a5` | [where-routes-wait](../where-routes-wait.md) |
| [knobs-by-phase.patch](knobs-by-phase.patch) | Draws a dozen settings anew each half second, and matches slow routes with collections. `x/drive.py` runs it. | `14623fcc` | [room-for-garbage](../room-for-garbage.md) |
| [decisions-last.patch](decisions-last.patch) | Routes pass the cells that have only decisions to take | `17b0f74a` | [where-routes-wait](../where-routes-wait.md#what-lost) |
| [whole-heap-in-huge-pages.patch](whole-heap-in-huge-pages.patch) | Huge pages for the whole heap of a worker or a replay | The commit that added it | [prefetching](../prefetching.md) |
| [post-refuses-beside-others.patch](post-refuses-beside-others.patch) | Go's `Post` refuses a rationed part's messages while the session writes to others. It stopped a sound bulk writer. [The ported case](ported-posting-case.patch) calls `TryPost`. | The commit that added it | [limits-of-connectors](../limits-of-connectors.md#posting-to-a-rationed-job) |
| [lockstep/](lockstep) | Calvin's lockstep against arrival stamps, in virtual time. Run it with `go run ./journal/experiments/lockstep shared`. | The present code | [stamps-or-lockstep](../stamps-or-lockstep.md) |
| [steps-outer-files.patch](steps-outer-files.patch) | Skips a step only while its files in other folders are as it left them | The commit that added it | [calls-with-other-effects](../calls-with-other-effects.md) |
| [lines-once.patch](lines-once.patch) | A resume leaves out the lines that a file in another folder already has. It lost rows. | The commit that added it | [lines-in-other-folders](../lines-in-other-folders.md) |
| [renewed-outer-tables.patch](renewed-outer-tables.patch) | A step runs again if the resume has begun its outer table anew. It spoiled other files. | `b63580aa` | [its bug](../bugs/a-resume-wiped-out-its-skipped-steps-rows.md) |
| [scratch-files-put-back.patch](scratch-files-put-back.patch) | A resume skips a step that changed `/tmp`, and puts its files back. Some came back wrong. | The commit that added it | [its bug](../bugs/a-step-that-changed-tmp-was-computed-again.md) |
| [logs-behind-links.patch](logs-behind-links.patch) | A resume adds again to a log behind a link. Results rested on the doubled lines. | The commit that added it | [its bug](../bugs/a-log-behind-a-link-stopped-a-resume.md) |
| [leased-large-files.patch](leased-large-files.patch) | A lease keeps a large file's writer waiting until a version is aside. An open that may not wait failed. | The commit that added it | [its bug](../bugs/a-lease-on-a-large-file-failed-a-programs-open.md) |
| [one-copy/one-copy.patch](one-copy/one-copy.patch) | One copy of each shard, restored from a checkpoint | `99703f2` | [two-copies](../two-copies.md) |
| [one-copy/kill-worker](one-copy/kill-worker) | Times either design while a worker is killed | Either binary | [two-copies](../two-copies.md) |
| [all-wait-for-the-twin.patch](all-wait-for-the-twin.patch) | Holding every reply and crossing until a second worker has the same | The commit that added it | [wrong-copies](../wrong-copies.md#letting-everything-wait) |
| [overlapping-mixes.patch](overlapping-mixes.patch) | Running the long `mix` calls of four cells together. The shard's calls of it are left out, as its scheduler has changed; `6c412bb` has the whole. | `5082edc` | [interpreter-and-overlap](../interpreter-and-overlap.md#overlapping-mixes) |
| [replay-busiest-first.patch](replay-busiest-first.patch) | Giving a replay's threads to the stations that have most work left | The commit that added it | [replay](../replay.md) |
| [replay-laggards-first.patch](replay-laggards-first.patch) | Giving a replay's threads to the stations that are furthest behind | `b718e32` | [replay](../replay.md) |
| [direct-api-sockets.patch](direct-api-sockets.patch) | Reading and writing the API's sockets without telling Go's scheduler | `31cedca` | [client-speed](../client-speed.md) |
| [shared-beats.patch](shared-beats.patch) | Firing all nodes' periodic timers together, to idle more cheaply | `dda7a4a` | [history-index](../history-index.md) |
| [calendar-no-offers.patch](calendar-no-offers.patch) | Giving freed time only to new bookings | `6246615` | [freed-time](../freed-time.md) |
| [calendar-no-passing.patch](calendar-no-passing.patch) | Letting a waiting window move up, but never pass another | `6246615` | [freed-time](../freed-time.md) |
| [calendar-blind-moves.patch](calendar-blind-moves.patch) | Moving waiting windows without an offer | `6246615` | [freed-time](../freed-time.md) |
| [warming/objects-and-batches.patch](warming/objects-and-batches.patch) | Reading the next processes' registers and arrays before they run | `8fea529` | [interpreter-and-overlap](../interpreter-and-overlap.md) |
| [warming/whole-cell.patch](warming/whole-cell.patch) | Reading all processes of a small cell at each batch of results | `92a2d7f` | [interpreter-and-overlap](../interpreter-and-overlap.md) |
| [warming/one-array.patch](warming/one-array.patch) | Keeping the benchmark program's tally and state in one array | `ced75f2` | [interpreter-and-overlap](../interpreter-and-overlap.md) |
| [forks-by-recovery.patch](forks-by-recovery.patch) | Ordering an archive's forks by their recoveries' numbers. Run `buf generate` after it. | `3275a4b3` | [its bug](../bugs/a-repeated-recovery-ends-the-archive.md) |
| [recall-outside-the-heap.patch](recall-outside-the-heap.patch) | Reading a spilled part back through memory that is returned at once | `3e946525` | [its bug](../bugs/a-worker-ran-out-of-address-space.md) |
| [leeway-after-a-pause.patch](leeway-after-a-pause.patch) | Following fresh clock samples at once after a leader has started from old ones | The commit that added it | [its bug](../bugs/logical-time-lags-after-a-paused-start.md) |
| [callee-ahead.patch](callee-ahead.patch) | Stamping a crossing before its cause is committed. The calm path only. | The commit that added it | [shortcuts](../shortcuts.md) |
| [callee-ahead-by-shortcut.patch](callee-ahead-by-shortcut.patch) | The same, straight from the workers | The commit that added it | [shortcuts](../shortcuts.md) |
| [gathered-leads.patch](gathered-leads.patch) | One node leads all distant lanes that it can | The commit that added it | [shortcuts](../shortcuts.md) |
| [call-times.py](call-times.py) | No design, but one line for each report of a benchmark | Either binary | [shortcuts](../shortcuts.md) |
| [late-followers.patch](late-followers.patch) | Two followers of four get their entries every 3 ms | `f762bb03` | [paying-for-messages](../paying-for-messages.md) |
| [committed-entries-only.patch](committed-entries-only.patch) | Feeding copies only what is committed | `6a80dbba` | [fence](../fence.md) |
| [notice-for-every-booking.patch](notice-for-every-booking.patch) | Giving every new movable window 260 ms of notice | `34d71784` | [its bug](../bugs/the-benchmark-misses-a-lost-window.md) |
| [mounted-colleagues-files.patch](mounted-colleagues-files.patch) | A resume mounts a colleague's large files, and does not copy them. A moved one came out empty. | The commit that added it | [the bug](../bugs/a-repository-stayed-behind-in-a-resume.md) |

Forwarding a first copy's crossings through its own leader ([running-ahead](../running-ahead.md#forwarding-lost)) is commit `af6eb57` itself.

[promise-checker.patch](promise-checker.patch) is no lost design, and applies to the outside checker, not to this repository. It holds commands to the lease, and mends two planted bugs ([promise-check](../promise-check.md)).

[semantics-4-checker.patch](semantics-4-checker.patch) also applies to the outside checker. It adds scenarios, checks and planted errors for the rules of semantics 4 ([promise-check-4](../promise-check-4.md)), for cursors, the queue and scripts ([promise-check-5](../promise-check-5.md)), for files, zones, repair, overload, sweeps and search ([promise-check-6](../promise-check-6.md)), and for the horizon, restores, plans, sign-on and joining ([promise-check-7](../promise-check-7.md)).

[ported-cases.patch](ported-cases.patch) applies to the outside cases of earlier bugs. It lets them reach their faults under semantics 4 ([earlier-bugs-checked](../earlier-bugs-checked.md)).

[ported-long-record-case.patch](ported-long-record-case.patch) applies to the outside case of a long record. Its script told a first start by a list that its steps fill, which a resume now restores, so it killed itself at every start.

[ported-schedule-case.patch](ported-schedule-case.patch) applies to the outside case of a schedule after a long stop. It waits for logical time to jump by itself. Both had [a second reading](../loosened-checks.md).

[ported-helper-cases.patch](ported-helper-cases.patch) applies to five outside cases that need helpers under `reprise run`. Their maps now [ask for them](../bugs/a-helper-read-other-files-in-compiled-code.md).

[ported-flag-file-cases.patch](ported-flag-file-cases.patch) applies to seven outside cases whose scripts wait for a file in their folder to come or go. A resume [finds the folder as it was](../script-folders.md), so that file now lies outside it.

[ported-untrusted-node-case.patch](ported-untrusted-node-case.patch) applies to the outside case of a node with an old authority. Its set-up left a worker down, which `cluster wait` now misses.

[ported-upgrade-case.patch](ported-upgrade-case.patch) applies to the outside case of an upgrade, which followed the manual's full stop. It now rolls forward, back and forward, and finalizes. It also fails on any fault, wrong answer or wait of a second. The agent stays on the old release.

[ported-sixth-release-cases.patch](ported-sixth-release-cases.patch) applies to six outside cases, after the patches for helpers and flag files. [upgrade-by-hand.py](upgrade-by-hand.py) upgrades a running cluster of any release ([fixed-cases](../fixed-cases.md)).

[ported-stalled-switch-case.patch](ported-stalled-switch-case.patch) applies to the outside case of a switch beside a stalled lane. It passed without trying unless the switch was to semantics 6.

[ported-switch-cases.patch](ported-switch-cases.patch) replaces that one. It moves four outside cases of upgrades to the switch from semantics 6 to 7. [unfixed-switch.patch](unfixed-switch.patch) applies to the product, and takes their fixes out ([ending-a-protocol](../ending-a-protocol.md#how-it-was-checked)).

[ported-checker.patch](ported-checker.patch) applies to the outside checker and to the case of a long record. It allows for the refund of a late release and for an outcome that died with its agent, and gives the case time ([checker-failures](../checker-failures.md)).

[upgrade-checker.patch](upgrade-checker.patch) applies to the outside checker after [ported-checker.patch](ported-checker.patch). It adds scenarios in which two releases run side by side until `finalize`, and gives scripts a folder of their own ([promise-check-9](../promise-check-9.md)).

[crossings-checker.patch](crossings-checker.patch) adds crossings, bursts and watchers to the outside checker ([promise-check-15](../promise-check-15.md)).

[standby-checker.patch](standby-checker.patch) applies after that one. It adds scenarios for drains and standbys, outlasts the longer silence, and takes the scripts' own folder away again ([promise-check-10](../promise-check-10.md)).

[swaps-checker.patch](swaps-checker.patch) applies after [crossings-checker.patch](crossings-checker.patch). It adds faults in swaps, long outages and ailing nodes, and mends four faults of the checker ([promise-check-16](../promise-check-16.md)).

[distance-checker.patch](distance-checker.patch) applies after that one. It adds scenarios for long round trips, late workers, added lanes and bookings through a loss, and lengthens three more faults ([promise-check-11](../promise-check-11.md)).

[short-faults-checker.patch](short-faults-checker.patch) applies after that one. It also runs those three faults at their earlier length ([promise-check-12](../promise-check-12.md)).

[ceilings-for-floods.patch](ceilings-for-floods.patch) slows parts that their own outputs hold back. It [did not end a flood](../bugs/a-flood-outran-a-lanes-return.md).

[admission-goals.patch](admission-goals.patch) sets the goals of admission from environment variables. [None helped](../one-admission-rule.md#other-goals).

[joined-watch-updates.patch](joined-watch-updates.patch) sends a watcher that is behind many epochs in one response. It [showed no sure gain](../at-the-limits.md#a-surges-ends-are-reported-late).

[line-of-submissions.patch](line-of-submissions.patch) has gateways pace a burst of submissions while commits are late. It [gained nothing clear](../jobs-give-way.md), and applies to the commit that added it.

[requests-spaced-by-their-queue.patch](requests-spaced-by-their-queue.patch) has a Go session send less often while its requests queue. It [saved no cores](../where-short-jobs-wait.md#what-was-made-cheaper), and applies to `a08c5e99`.

[timeline-probe.patch](timeline-probe.patch) is no design, but a probe for `95c7dac7`. Its `probe.py` prints routes, stages, cores and collections for each tenth of a second of a benchmark, as in [where-short-jobs-wait](../where-short-jobs-wait.md).

[tail-at-a-stop.patch](tail-at-a-stop.patch) has each replica archive its log as it stops. It [saves a lane whose machines are shut down](../stalled-lanes.md#what-is-still-lost), but not one that is killed, and applies to the commit that added it.

[ported-losing-standby-case.patch](ported-losing-standby-case.patch) ports a tester's case of [two standbys](../bugs/a-dying-standby-hid-an-outage.md). It took one that held the devices for under ten seconds for a loser. It now demands that after each drain exactly one other process calls `check`, which holds only with the next patch.

[one-standby-at-a-time.patch](one-standby-at-a-time.patch) keeps other standbys waiting during one's first check. It [let a hung one shut out a sound one](../bugs/a-hung-standby-shut-out-a-sound-one.md), and applies to the commit that added it.

[vendor-denial-after-30-s.patch](vendor-denial-after-30-s.patch) takes a vendor's plain error for a denial of its job after 30 s. It [let two jobs overlap](../bugs/one-throttled-request-let-two-jobs-overlap.md), and applies to the commit that added it.
