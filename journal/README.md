# Design journal

Each entry is one decision: the problem, the options with their numbers, and what failed. Figures are as they were measured at the
time. [docs/](../README.md#documentation) describes the product as it is now. The *starting design* is the plan that the work began
from, and *early trials* are the measurements behind it.

## The shape of the system

| Entry | About |
|---|---|
| [peers](peers.md) | What Restate, JetStream and bare Raft reach, and why only inputs are stored |
| [lanes](lanes.md) | Why there is no barrier, and what goes into a lane |
| [spreading](spreading.md) | Steering new jobs, lending workers and moving leads; why a running job keeps its lane; how many lanes |
| [spreading-under-load](spreading-under-load.md) | Why a lane that outgrew three small workers never recovered |
| [late-copies](late-copies.md) | Moving the copies of a worker that is late, but not slow |
| [shared-cores](shared-cores.md) | Starting copies only on machines whose cores have room |
| [four-hundred-machines](four-hundred-machines.md) | The runs on a few dozen separate machines |
| [where-the-time-goes](where-the-time-goes.md) | The runs on 400 machines and at ten times the load, and what makes their tails |
| [lanes-by-load](lanes-by-load.md) | With how many lanes a cluster begins, and when it adds one |
| [stamps-or-lockstep](stamps-or-lockstep.md) | Arrival stamps, measured against Calvin's lockstep |
| [two-copies](two-copies.md) | Two live copies of a cell, measured against one and a checkpoint |
| [wrong-copies](wrong-copies.md) | Catching a corrupt copy that dies before it is compared, and what waits for the twin |
| [three-copies](three-copies.md) | Three copies of each part, ties between two, and how the simulator flips bits |
| [gate](gate.md) | One gate at the lane's leader for every output, and what one worker can still cause |
| [lane-parts](lane-parts.md) | The lane as packages with one duty each, and the circles of imports |
| [one-of-each](one-of-each.md) | One back-off, one cache, and how files are replaced |
| [agreed-checkpoints](agreed-checkpoints.md) | What a checkpoint's digest covers, and who checks it |
| [one-protocol](one-protocol.md) | Upgrades that roll from the last release, and one switch that ends them |
| [freezing-a-release](freezing-a-release.md) | Moving to semantics 7 what had changed a released version in place, and serving two earlier releases |
| [ending-a-protocol](ending-a-protocol.md) | Running only beside the last release, and keeping out of a cluster of it that was never finalized |
| [judging-progress](judging-progress.md) | Telling a slow worker from a busy job |
| [zones](zones.md) | One chooser keeps each zone to a minority; problems by cause |
| [one-admission-rule](one-admission-rule.md) | Windows that learn the cluster's pace, owners' turns, joined repeats and early refusals |
| [brakes](brakes.md) | Holding back the messages of cells that do not catch up |
| [shedding-overload](shedding-overload.md) | Rations for parts with a backlog, partly saved requests, and postponed bookings |

## The journal and the network

| Entry | About |
|---|---|
| [log](log.md) | One log for all of a node's lanes: syncs, indexes and damage |
| [roll](roll.md) | The list of nodes that have run, by which a missing one is noticed |
| [stale-disks](stale-disks.md) | Replicas that come back empty or rolled back, and witnesses of their members |
| [recruiting-witnesses](recruiting-witnesses.md) | Choosing witnesses among the workers that run |
| [invariants](invariants.md) | What a replica must keep where it goes beyond Raft, and how the simulator checks that |
| [census](census.md) | Which reports a starting replica may count together, and the model of its guard |
| [lost-machines](lost-machines.md) | Starting again, and changing members, when a machine is gone for good |
| [saved-before-serving](saved-before-serving.md) | Waiting wherever an old disk could hide a commit, and what that costs |
| [swaps](swaps.md) | A replica and its successor change places by joint consensus |
| [repair](repair.md) | Replacing a silent journal node, leases to stop, and the model of replacements |
| [even-lanes](even-lanes.md) | Starting four or six replicas without one, and the designs that the model refuted |
| [recovery](recovery.md) | One decision for all lanes after a lost majority |
| [lost-time-alerts](lost-time-alerts.md) | Counting reserved time that was lost, and when that pages |
| [restore-keeps-the-calendar](restore-keeps-the-calendar.md) | Which windows outlive a restore, confirming the rest, and copying history while serving |
| [identity](identity.md) | Telling which cluster a folder, a link or an archive is of, and noticing an old image |
| [founding](founding.md) | Who may found a cluster, and only once |
| [lineages](lineages.md) | Histories that are compared only for equality |
| [leadership](leadership.md) | Elections without ticks, and replacing a slow leader |
| [slow-leaders](slow-leaders.md) | Judging a leader against its peers, and a shorter failover |
| [who-leads](who-leads.md) | One rule for moving a lead; a beat set by load, which lost |
| [fast-failover](fast-failover.md) | A new leader within 60 ms, with half of Raft's frames |
| [reach](reach.md) | Leaders that their peers reach, and workers or agents do not |
| [clocks](clocks.md) | Keeping logical time going through clocks that jump or step back |
| [credentials](credentials.md) | Replacing certificates, the authority and the signing key under load |
| [mesh](mesh.md) | Connections between nodes: batching, backpressure and dead peers |
| [late-retries](late-retries.md) | Recognising a retry at any age, with bounded memory |
| [replies](replies.md) | Why replies are a cursor, where their tail is kept, and who fills a gap |
| [pipes](pipes.md) | Streaming a busy client's calls through one request |
| [who-is-heard](who-is-heard.md) | Whose replies a client gets, and how the gateway finds that in the journal |
| [versions-of-changes](versions-of-changes.md) | Why a change names the version that it replaces |
| [client-messages](client-messages.md) | A reply in the same call, sending ahead, and why plain HTTP is no faster |
| [client-speed](client-speed.md) | Callers who share a request, requests that share a packet, and where a plain call's time goes |
| [budget-of-repeats](budget-of-repeats.md) | When a client repeats a call, and when it moves to another node |
| [reads](reads.md) | Lists from the catalog, and a share of each node for each researcher |
| [gateway](gateway.md) | Taking any request at any node, and telling slow from cut off |
| [operations](operations.md) | Moving replicas and workers under load, and the scrub |
| [joining](joining.md) | Why the topology lists joined nodes' keys, and no machine can make nodes |

## Programs and the two machines

| Entry | About |
|---|---|
| [own-vm](own-vm.md) | A Starlark VM of our own, against starlark-go and WebAssembly |
| [changing-rules](changing-rules.md) | Holding every build to what a release decided, and what a running job keeps when the rules change |
| [researchers-language](researchers-language.md) | F-strings and `**` with a borrowed parser; matrices with the same bits everywhere |
| [portable-maths](portable-maths.md) | Floats with the same bits on every processor |
| [memory-limits](memory-limits.md) | Counting a cell's memory so that a restore changes nothing |
| [pricing-messages](pricing-messages.md) | Pricing a message before it is decoded |
| [failed-calls](failed-calls.md) | Undoing a call that would end a shared service |
| [spilling](spilling.md) | Keeping every job alive when the workers run out of memory |
| [busy-neighbours](busy-neighbours.md) | Sharing the cores, and reading a job while another holds up the hash |
| [hostile-jobs](hostile-jobs.md) | Keeping one job from stopping a worker or delaying its neighbours |
| [cell](cell.md) | Steps, fuel and mailboxes |
| [shard](shard.md) | Thousands of cells on one feed, and checkpoints without a pause |
| [grid](grid.md) | Bounding the grid's work in each epoch, and saving it without a pause |
| [grid-room](grid-room.md) | The grid's account of bytes for each owner |
| [short-starts](short-starts.md) | Sending a program to each shard once, while a job still replays alone |
| [lending](lending.md) | A calendar that never sees faults, and lending the time that they void |
| [fair-queue](fair-queue.md) | Sharing devices by recent use, without letting the queue see a fault |
| [measuring-fairness](measuring-fairness.md) | Ninety days with a hog and busy projects, under bookings and under the queue |
| [freed-time](freed-time.md) | Windows that survive faults, sharing the time that faults free, and a calendar of a million windows |
| [movable-windows](movable-windows.md) | Closing the gaps in a device's queue without letting the calendar see faults |
| [spread-results](spread-results.md) | Sending a result straight to its part, and how many parts a job should have |
| [studies](studies.md) | Arrays, dependencies and schedules as jobs without parts |

## Devices

| Entry | About |
|---|---|
| [agent](agent.md) | One driver interface, late results, and commands that run at most once |
| [leases](leases.md) | Giving each window to one incarnation of an agent, so that no command runs twice or late |
| [handover](handover.md) | Draining an agent, its standby, and how long each waits before it drives a device |
| [equipment-check](equipment-check.md) | Judging devices by their own record, in the simulator and the audit |
| [provider-kits](provider-kits.md) | Kits for providers, an agent for Qiskit backends, and devices that describe themselves |
| [native-gates](native-gates.md) | How a vendor's own gates reach its device unchanged |
| [isolated-simulators](isolated-simulators.md) | Why simulators run in a process that can be killed |
| [circuits](circuits.md) | Running the OpenQASM that Qiskit really exports |
| [lists-of-circuits](lists-of-circuits.md) | Sending a list's commands ahead, writing circuits quickly, and one vendor's job for many |
| [sweeps](sweeps.md) | A circuit and an array of values as one command, on one device or several |
| [analog](analog.md) | Integrating the oscillators |
| [long-commands](long-commands.md) | Commands longer than a window, results larger than a message, and joining a booking |
| [vqe-example](vqe-example.md) | Making the VQE example converge on noisy devices |

## Reading the past

| Entry | About |
|---|---|
| [replay](replay.md) | Replay that trusts no carried bytes, in stretches side by side or on several machines |
| [debugger](debugger.md) | Deriving causes on demand |
| [rerun](rerun.md) | Changed programs on recorded results, borrowed outcomes, and device settings |
| [exact-loans](exact-loans.md) | Lending an outcome only to its own process |
| [history-index](history-index.md) | Finding one job's inputs in a lane |
| [telemetry-cache](telemetry-cache.md) | Telemetry as a cache, and whether compression pays |
| [archive](archive.md) | Receipts, compression, where a restore ends, and what follows an accepted loss |
| [stalled-lanes](stalled-lanes.md) | Archiving and restoring the other lanes while one holds the hashes back |
| [archive-store](archive-store.md) | One interface over a folder, S3 and memory, and noticing lost segments |
| [lineage-generator](lineage-generator.md) | Seeded recoveries and restores, and what they found |
| [one-job](one-job.md) | Replaying and searching one job at a cost that follows its own work |
| [lost-checkpoints](lost-checkpoints.md) | Reading the past when every copy of a checkpoint is gone |
| [bulk](bulk.md) | Checkpoints outside the log, large results, and full disks |
| [long-outages](long-outages.md) | What is forgotten, or goes to the disk, while a lane is down |
| [full-disks](full-disks.md) | A full node asks for the checkpoint that frees it |
| [search](search.md) | Columns in the catalog, how devices and settings reach it, and a metric across runs |
| [members-by-reference](members-by-reference.md) | One act for an array and its members, and lists without the catalog's lock |
| [amendments](amendments.md) | Changing tags and sharing at any age, and taking access back |
| [evidence](evidence.md) | What to sign, and what a file must not reveal |
| [age](age.md) | Why repairs and restores hardly slow with age, and what a disaster loses |
| [horizon](horizon.md) | Deleting old history: what expires, and the rule that makes deleting safe |

## Ways in

| Entry | About |
|---|---|
| [cli](cli.md) | JSON for scripts, and what the demo can prove |
| [python-sessions](python-sessions.md) | A session as an ordinary job |
| [scripts](scripts.md) | A Python script as one job: its record, how a request is known again, and making Qiskit repeat |
| [reading-scripts](reading-scripts.md) | `interrupted`, diff and why for scripts, and the sandbox of a rerun |
| [same-work](same-work.md) | When a recorded step or a helper's call is used, and how mapped calls and tasks are seeded |
| [notebooks](notebooks.md) | Cells in the script's own process, and a copy that the host builds |
| [debugging-scripts](debugging-scripts.md) | pdb on a rerun: the terminal, recorded steps, threads and clocks |
| [script-folders](script-folders.md) | Every start of a script begins with the files that its job first found |
| [publishing](publishing.md) | Which start owns a script's folder, and how its changes are merged with the user's |
| [packages](packages.md) | A script's own packages: a recorded layer over a runner's environment |
| [runners](runners.md) | Placing submitted scripts, and a token for each job |
| [files](files.md) | Where jobs' files lie, who may read them, how they heal, and what they cost routes |
| [calls-with-other-effects](calls-with-other-effects.md) | A step's files in other folders, and changes that may be somebody else's |
| [lines-in-other-folders](lines-in-other-folders.md) | Why a resume does not leave out the lines that a file in another folder already has |
| [kept-files](kept-files.md) | What a runner keeps of a script's folder, and how a status learns what the record lacks |
| [editions](editions.md) | How a script that an earlier release began still resumes and reruns |
| [saved-forms](saved-forms.md) | Giving back tuples, arrays and keys from a file of plain JSON |
| [mapped-steps](mapped-steps.md) | Steps on several runners, by replaying the script |
| [the-queue-for-its-users](the-queue-for-its-users.md) | What sessions ask of the queue, how a wait is explained, and how other shares are tried |
| [sessions-keep-their-device](sessions-keep-their-device.md) | When a session is bound, and how settings reach a result |
| [circuits-carry-no-names](circuits-carry-no-names.md) | Why exports are numbered, and text may not declare `pi` |
| [session-door](session-door.md) | How a session admits batches |
| [python-speed](python-speed.md) | Where the Python client's time went |
| [web](web.md) | Signing in, summaries on the server, and no framework |
| [manual](manual.md) | Pages for one reader each, and one meaning for each word in the code |
| [mitigation](mitigation.md) | Readout correction, extrapolation and twirls as sweeps; their error bars and cost |
| [ibm-runtime](ibm-runtime.md) | IBM's names on the existing primitives; decoupling, twirled samples, and a job's time |
| [a-wide-noisy-device](a-wide-noisy-device.md) | 156 noisy qubits from Aer, in seconds, with independent shots |
| [primitives-at-real-sizes](primitives-at-real-sizes.md) | Thousands of terms, gates and pubs, and shots that share a simulation |
| [cirq](cirq.md) | Why the Cirq sampler writes its own OpenQASM |
| [waiting-for-a-service](waiting-for-a-service.md) | How a status learns which services owe a job an answer |
| [sign-on](sign-on.md) | A login is one token that gateways renew in place; what a maintainer may do |

## Speed

| Entry | About |
|---|---|
| [bench](bench.md) | Checking a benchmark that is too big to log |
| [checking-overload](checking-overload.md) | Floods and blind repeats in the simulator and the audit, and what they found |
| [measuring-overload](measuring-overload.md) | A generator that keeps its own pace, and the time to recover |
| [closed-loops](closed-loops.md) | Timing commands and their results, agents with many devices, and 40,000 tokens |
| [baseline](baseline.md) | The commit that later versions are measured against |
| [measurements](measurements.md) | Full runs and scorecards from after the first release |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes of semantics 3 cost on the main workload |
| [cost-of-three-copies](cost-of-three-copies.md) | What the third copy and the gate cost |
| [lanes-and-epochs](lanes-and-epochs.md) | One data lane against many, and the epoch length |
| [wake-ups](wake-ups.md) | Why wake-ups, not work, set the cost of a commit |
| [commit-path](commit-path.md) | Fewer packets, hops and slow syncs on the way of an input |
| [running-ahead](running-ahead.md) | Running one copy before the commit, and why crossings to other lanes wait for it |
| [one-feed](one-feed.md) | One feed for each worker, lane and beat, and what limits the route |
| [fence](fence.md) | All copies run ahead of the commit, and a candidate takes their tail back |
| [wide-lanes](wide-lanes.md) | Running ahead on workers with few shards, without touching the fence |
| [paying-for-messages](paying-for-messages.md) | A beat that lanes share, resting lanes and quiet gateways |
| [tuning-the-route](tuning-the-route.md) | What was tried on the new route, and why overload fails the fourth check |
| [shortcuts](shortcuts.md) | A distant lane's leader counts another's commits itself, which saves a call across lanes a round trip |
| [leaderless](leaderless.md) | Running ahead everywhere, and workers that order their own inputs, measured in a prototype |
| [message-cost](message-cost.md) | What a message costs on a worker |
| [prefetching](prefetching.md) | Prefetch hints and shared scratch space, and why replay is no faster |
| [monitor-thread](monitor-thread.md) | Why Go's monitor thread is slowed in journal nodes |
| [interpreter-and-overlap](interpreter-and-overlap.md) | A faster inner loop, overlapping the mixes of several cells, and new prices of fuel |
| [worker-cores](worker-cores.md) | The twin's batches, the collector's goal, and why overload spread |
| [dicts-and-strings](dicts-and-strings.md) | Catching up with CPython on ordinary code |
| [bursts-of-submissions](bursts-of-submissions.md) | Where thousands of submissions at once waited, and where they still do |
| [jobs-give-way](jobs-give-way.md) | Why a burst of starts and ends is not slowed while routes are late |
| [scale](scale.md) | Hundreds of nodes, and ten times the load |
| [one-beat](one-beat.md) | One rule for batching, couriers, and what made five replicas slow at ten times the load |
| [at-the-limits](at-the-limits.md) | The Go client under a flood of submissions, and what stands in the way of each target for overload |
| [other-workloads](other-workloads.md) | What workloads far from the public three broke |
| [wide-shapes](wide-shapes.md) | One split job, crowds of processes, and a job's replay in stretches |
| [gathered-crossings](gathered-crossings.md) | Where a giant job waits, and one crossing for each pair of parts and entry |
| [less-memory](less-memory.md) | A smaller cache and less garbage, and why a million messages a second do not fit |
| [room-for-garbage](room-for-garbage.md) | Which nodes need room between collections, why no setting or profile is used, and what stands in the way of each aim |
| [the-extra-hop](the-extra-hop.md) | Why linked routes had become slower than in the last release, and what services' copies cost |
| [large-state](large-state.md) | Dividing one machine's memory, pacing the saving of large cells, and huge pages |
| [short-jobs](short-jobs.md) | Packed vouches, sessions in pages, and a shorter beat |
| [trickled-writes](trickled-writes.md) | Short jobs' stalls were the log's syncs behind large files, and not the collector |
| [backing-up-floods](backing-up-floods.md) | Why a gateway stops reading a researcher who repeats blindly |
| [cost-of-a-job](cost-of-a-job.md) | Where a job's 3 ms go, and why that was not halved |
| [where-short-jobs-wait](where-short-jobs-wait.md) | Where `rush-hour`'s time and cores go, what was made cheaper, and what stands in the way |
| [replacing-jobs-in-a-failover](replacing-jobs-in-a-failover.md) | Threads, returning nodes, checkpoints and collections under many short jobs, and a cheaper benchmark |
| [background-work](background-work.md) | One rule by which catching up, indexes, archiving and replays give way |
| [crossings-at-the-leader](crossings-at-the-leader.md) | What a crossing costs the one thread that stamps it |
| [where-a-giant-job-waits](where-a-giant-job-waits.md) | The table for `one-giant`, and what stands between it and 50 ms |
| [catching-up](catching-up.md) | An early checkpoint for a shard that lacks its third copy |
| [hundreds-on-one-machine](hundreds-on-one-machine.md) | Why workers beyond a lane's copies are spares |
| [separate-machines](separate-machines.md) | The route on real links, at ten times the load and on 400 nodes |
| [stage-times](stage-times.md) | Histograms of each stage of a route in every node, and stolen processor time |
| [floor](floor.md) | What a route would take on the same machines if Reprise took no time, derived step by step |
| [rehearsal](rehearsal.md) | One command on each of many machines, why foundings failed there, and slow links on one machine |
| [where-routes-wait](where-routes-wait.md) | A trace of every stage: the leader's writes, collections that coincide, and what limits the route now |

## Checking

| Entry | About |
|---|---|
| [determinism-checks](determinism-checks.md) | The purity test, the golden journal and fuzzing |
| [promise-check-4](promise-check-4.md) | The outside check of semantics 4, and of its new promises |
| [promise-check-5](promise-check-5.md) | The outside check of the new route, cursors, the queue, scripts and runners |
| [promise-check-6](promise-check-6.md) | The outside check of files, zones, repair, overload, sweeps and search |
| [earlier-bugs-checked](earlier-bugs-checked.md) | The cases of earlier bugs under semantics 4: every run, and each port |
| [fixed-cases](fixed-cases.md) | The cases of earlier bugs under semantics 6, and upgrades from all five releases |
| [narrowed-promises](narrowed-promises.md) | Which weakened promises are restored, which have a proof, and which have neither |
| [limits](limits.md), [limits-of-connectors](limits-of-connectors.md) | Proofs of what cannot be fixed |
| [ci-time](ci-time.md) | Where the tests spent their time, and why they run in two halves |
| [loosened-checks](loosened-checks.md) | Which changed tests are as strict as before, and which are not |
| [simulated-runtime](simulated-runtime.md) | A seeded clock, network and disk |
| [simulator](simulator.md) | Whole clusters under seeded faults, and what they found |
| [independent-check](independent-check.md) | The audit of real processes, from outside |
| [promise-check](promise-check.md) | Every run of the outside checker and the directed cases against the fixes, the failed ones too |
| [soak](soak.md) | Half an hour of lost machines and zones without an operator, and the checks that it fails |
| [slow-machines](slow-machines.md) | Why tests failed under load, and how the checks overlap |
| [testers-finds](testers-finds.md) | How many bugs each part gave after the fourth release, and how many of them a fix had caused |
| [finds-after-the-fifth-release](finds-after-the-fifth-release.md) | What testers found in the next fixes, and why their authors had missed it |
| [finds-of-a-new-user](finds-of-a-new-user.md) | What someone with only the manual tried on the newest features, and how long each took |
| [promise-check-7](promise-check-7.md) | The outside check of the horizon, restores, plans, sign-on and joining |
| [promise-check-8](promise-check-8.md) | The clients' record under semantics 5 |
| [promise-check-9](promise-check-9.md) | The outside check of semantics 6, two releases side by side, and which promises changed |
| [promise-check-10](promise-check-10.md) | The outside check of admission, leads and standbys, and what the longer silence costs |
| [promise-check-11](promise-check-11.md) | The outside check of distant lanes, late copies, growth and kept bookings, and a second reading of the checker's ports |
| [promise-check-12](promise-check-12.md) | The outside check and every audit after the last fixes, and the promises that the rewrite of the manual lost |
| [promise-check-13](promise-check-13.md) | Heavy lanes, soaks, three sites and the README, and two waits that stay open |
| [checker-failures](checker-failures.md) | Six failures of the outside checker, and whether it or the product was wrong |
| [promise-check-14](promise-check-14.md) | The record again, with lists of circuits and scripts' folders |
| [promise-check-15](promise-check-15.md) | The record again, with crossings and bursts |
| [promise-check-16](promise-check-16.md) | The record again, with swaps and long outages |
| [finds-after-the-sixth-release](finds-after-the-sixth-release.md) | Three rounds of finds by kind, about half of them caused by fixes |
| [ci-failures](ci-failures.md) | Every full run of the tests on real clocks, and the cause of each failure |
| [review](review.md) | What a close reading found that no seed could |

[bugs/](bugs/README.md) has one file for each bug: how it showed, who found it, its cause, its fix and its test. The README lists [those that are open](../README.md#known-issues), and [workarounds](workarounds.md) what helps.
[experiments/](experiments/README.md) keeps the code of the designs that lost, and of fixes that were tried and left out.
