# Reading the finished system

The simulator and the audit had passed, so the lane, follower, worker, grid host, producer, journal node and live runtime were
read line by line for what seeded runs do not reach. The worst findings have one cause: **a batch was bounded by count, and
whatever carried it by bytes**. Simulated workloads are small, so no seed could meet them.

## Faults found

Each has a test that failed before its fix, unless the table says otherwise.

| Fault | Evidence | Fix |
|---|---|---|
| One job could stop every worker. 256 bookings that each avoid 256 long names made one crossing, the lane refused it, and a refused worker stops. Each restart would derive it again. | 16,913,152 bytes, limit 16,777,216 | Requests are cut at 4 MiB too, as the specification already said |
| After verification had stalled for 256 epochs, a busy lane's digests could pass the log's limit on an entry. That stops the leader's node, and then the next leader's. | 5,000 active cells: 49,021,320 bytes, past the limit on an input and 3% under that on an entry | At most 100,000 digests in an input, or one epoch |
| A copy's backlog of digests passed the mesh's limit, so it would be dropped at every resend, and verification would never resume. | 1,000 active cells for 2,000 epochs: 75,859,000 bytes, limit 64 MiB | The same bound on a report |
| A shard resent all its open commands in one message, with the same result. | 20 commands of 4 MiB; the test came with the fix | Cut at 1 MiB |
| A corrupt copy could upload its checkpoint as verified. It took "the leader has my report, and the lane is verified that far" for agreement, which also holds for a copy that is outvoted or lags too far to be compared. Later copies would all agree on the wrong state. | A copy uploaded although the lane had agreed on another digest | See below |
| A cell's last crossing waits for its others, but not after a restore: the outbox does not store which is last. A caller could hear `link_down` before its answer. | Both were offered at once | Restore reads it from the body |
| A copy skipped the rest of a feed, in silence, at an input that it could not read. | Kind 99, no error | It stops, and asks for an upgrade |
| A saved ledger ahead of the log was passed over but kept. After `--accept-loss` the log can reach that index with other entries, and the next start would use it. | The file stayed; the whole sequence was not run | It is deleted |
| A marker's decisions (up to 40 MiB) and a held input (16 MiB) could share an entry (48 MiB). | Arithmetic only | A large marker is proposed alone |

For the checkpoint, two fixes were weighed. The leader's acknowledgement could name the epochs that it had really compared, which
changes no stored format. But a leader that fell just after agreement would take that knowledge with it, and the shard would skip
the checkpoint. Journaling the agreed digest adds one small message for each shard and checkpoint, and any replica can then tell
any copy. That was chosen.

The mesh protocol, a lane's ledger and the topology now state versions. The mesh uses TLS's application protocol, which costs no
round trip and lets a release offer two.

## Against what the code relies on

| Source | Result |
|---|---|
| etcd Raft 3.7, asynchronous storage | No mismatch. Responses follow their writes in order, and those dropped behind a stalled write only repeat others. `Propose` relies on Raft cloning the entry, which its source has a note to remove; the replica's tests clear each buffer after proposing, and would notice. |
| `fsync` and rename | The log is right, also after a failed sync. Keys and the configuration were written with no sync, so a power cut soon after founding could leave a journal without its authority. Fixed, with no test: these use the real file system. |
| gocloud's fileblob | It renames without a sync. The archive synced afterwards, which is too late for a receipt: an empty one counts as damaged, and may never be replaced. It is now synced first. No test cuts the power. |
| S3 | A receipt is written with `If-None-Match` and read back. A store that ignores the condition is safe too, as each node names its own objects. |
| Connect | Both sides limit what they read, and have compression off. |
| OpenQASM, Qiskit | Precedence, gate calls and the list of standard gates were read, with no finding. `U` has Qiskit's phase, as documented. |

## Tests that were changed after failing

| Test | Verdict |
|---|---|
| `TestCancelNeedsNoFuel` | As strict for debt, which now needs an array, since a scalar mix pauses. Cancelling a paused mix had no test; it has one now. |
| "mix rounds" | The VM now pauses and no longer refuses, so the change is right. Nothing showed that the cell ends such a call; "endless mix" does. |
| The chaos generator | Stricter. With no window, a roll meant for a fault fell through to the next case. A new test demands 24 kinds of event. |
| The golden recorder's extra `chat()` | It only lengthens the recording. The demand for three checkpoints is unchanged. |
| The delivery checker skips the grid | Right. The grid's rejections carry an input's ordinal as their tag, which collided with messages' tags, and could have hidden a missing outcome. The grid takes no results or client messages. |
| Python: order of records, a name's pattern, an end time, the health probe | They were changed before their first commit, so only the present forms could be read. None of those looks loose; the probe runs a real command on both agents. |
| The hottest process | Pacing and a larger sample are fair. But it tries one point, and passes there at 1.00 of a limit of 1. Its name claims more than is true. |

Cores of fuel that the busiest part needs, when one process does 60% of a core of rounds. A part earns 1. Each range is over 6
and 40 processes, split as the benchmark would:

| Rounds | Bytes | Stream | Loop, sweep | Pipeline, wide |
|---|---|---|---|---|
| 100 | 64 | 1.7–1.9 | 3.0–6.4 | 5.0–5.8 |
| 500 | 64 | 0.7–0.8 | 1.2–1.4 | 1.3–1.5 |
| 2,000 | 256 (the test's point) | 0.6 | 0.9 | 0.9–1.0 |
| 2,000 | 1,024 | 0.7 | 1.0–1.1 | 2.2–3.3 |
| 2,000 | 8,192 | 1.3 | 2.1–2.3 | 6.1–31 |
| 20,000 | 1,024 | 0.5 | 0.6 | 0.6 |
| 20,000 | 8,192 | 0.6 | 0.9–1.0 | 1.5–2.1 |

So a legal workload can starve. With few rounds the cause is the fixed cost of a message, which no price can remove. With large
messages it is mostly the price of crossing bytes. That price was left alone: it is what keeps one job from flooding a shared lane.

## A second reading, after the work on speed

| Found | Fix |
|---|---|
| Outcomes came to share a job's spec with the grid, and `share` still changed it in place, while the catalog and the gateway read it on other goroutines | It is replaced. A test encodes every reported job and fault again at the end of a random lane. |
| No account held decoded programs, which take 7 to 13 times their bytecode (41 MB for one of the largest), so jobs with distinct programs could fill a worker unseen. Nor did one hold the globals' slots, arguments before `main`, or other parts' windows. | All count. A program counts once on a worker, for one of its holders. |
| A shard kept the programs that it was brought decoded: 159 MiB in a test with no job left | It keeps bytecode, and the cache is bounded by decoded size |
| Nothing checked how a part judges a spread result | The simulator holds each delivery and rejection against the grid's revocations. 200 seeds had 671 moves and 10,461 spread results, but only 3 after a revocation. |
| The simulator's client sent messages to refused jobs, which no gateway does, and then missed them in the logs | It does not. The seeds that are short of memory got room for their program on top of what they had. |
| The test of schedules let any window be added twice | Only one that has moved earlier, whole |

Reading found nothing wrong in the inner loop's operands and fuel, in overlapped mixes, in trips to other threads, in short starts, or in how the catalog joins live and derived changes.

## The shorter commit path

[That work](commit-path.md) was read in the same way. Each fault has a test that failed before its fix.

| Fault | Fix |
|---|---|
| **Two replicas could apply different entries after one disk was lost.** A leader said that it held an entry, and came back wiped. A follower told the new run that it lacked the entry, so another was elected without it. Then the old run's late messages arrived, and the follower committed. Before early commits, its acknowledgement would have gone to a run that no longer existed. | A follower forgets a leader's word at any sign of a restart, and believes it again only from a run that has since answered a probe. That costs one round trip for each restart, and needs no clock |
| A session's send waited out its whole time on a connection that had silently died, if no other node answered. HTTP/1.1 has no pings. | After 3 s it drops the idle connections and goes on over HTTP/2 |
| If an old `.spare` could not be removed it was truncated, though it may also be a segment. | The log does without zeros |

Random faults had not found the first, as it needs a wipe within a message's delay. `TestChaosOfLateMessages` aims there: 44 of 60
seeds fail without the fix, and none of 400 with it. Ordering runs by their start times would have saved the probe, but a clock may step back.

Two tests had lost strictness. The producer's gap test covered only the control lane's 5 ms, and now covers all four paces. Flipped bits
could land in the log's unused zeros, and now cannot. The changes to the chaos test and to the replacement of members are stricter:
the power cut at the instant that a leaver is let go is now in `TestReplicasAreReplacedUnderLoad`.

## The fixes since semantics 2

Some 60,000 lines of fixes followed ed40cd2, by many authors. One reader went through their product code, looking for lost data,
wrong answers, replay that differs, rules that leak into earlier semantics, and fixes that contradict each other.

- **Read, through c69510ef:** the changes to `internal/{journal,exec,core,history,replay,node,platform}`, `internal/device`, the gateway, `provider` and `client`.
  Also most of those to the command line and the Python package, and most of the ten commits that followed.
- **Not read:** tests, generated code, `internal/lab`, the web page's scripts, most of `qasm/value.go`, and of Python, `client.py`, `job.py`, `messages.py`,
  `admin.py`, the Qiskit primitives and a few small modules.

Reading alone proved no bug. Random runs did, where they joined features that no test had had together. Their programs were not kept.

| Run | Size | Result |
|---|---|---|
| The simulator, on four commits from 20f91cfc to c69510ef | Seeds 150300060 to 150307559 | No violation |
| ed40cd2 against 20f91cfc, on fresh tapes of semantics 2 | 940 tapes | The same hashes and checkpoints. Semantics 1 was not compared with its own release. |
| Random calendars with faults, stalls and upgrades: replay, rerun, continuation, evidence, `why` | About 800 | [`why` blamed the wrong item](bugs/why-blamed-an-inputs-last-item.md). Reading that code showed [three kinds of fault that it could not explain](bugs/why-knew-only-two-kinds-of-fault.md). |
| Both containment tests on such calendars, with recoveries, mismatches and sheds | 950, and 650 after the fix | [Four breaches, of one cause](bugs/a-recovery-renamed-freed-time.md), and then none |
| Fresh seeds of the rerun's eventful job | 2,500 reruns, 2,500 continuations, and 600 with `why` on every record | Two continuations differed; see below |
| The seeded tests of the grid, cell and replica | 300, 150 and 1,000 seeds | No failure |

In one of those continuations, a process used up its restarts before another had woken, since borrowed outcomes come at once. In the other, a child that
the rerun never had took an outcome first, for the same command on the same device, and its owner's command ran again. The loan allows that. Nothing is used twice.

Suspected, and followed up later:

- At the switch to semantics 3, a cell whose agents the lane did not know may lose the last results of a window that has just ended, if it also holds one of another provider. A test showed that, and it is [fixed](bugs/a-window-before-the-switch-lost-its-results.md).
- A copy that has over 131,072 marks may forget epochs that it will not go back for. Stamps of an unbalanced epoch then count as unchecked. See [stamps that no copy remembers](bugs/stamps-that-no-copy-remembers.md).
- A part's deferred answers have no bound of their own. But fuel bounds its requests: on real processes with the longest epoch, a job that booked and released 313,000 windows in 12 s waited one epoch for its next answer.

An earlier suspicion, that a leader could become the only voter during a handover, cannot happen by reading: the follower's request arrives before the acknowledgement that its removal waits for.
Of the testers' other leftovers, a register named `pi`, `logs --through` a future epoch, and the ledger's 30 days of agents' incarnations were not tried.

## Left open

- While one data lane has no majority, nothing settles, so outboxes and the grid's decisions grow until it returns.
- Divergences are never forgotten, and each report of a data lane repeats its own.
- A lane's refusal of a worker's input still stops that worker. Only the cell's own limits keep a program from causing one.

## Layout

`deadcode -test` found one unreachable function, and without `-test`, seven outside test support that only tests called. One of those stays, as a
fuzzer's accessor. Of the 40 largest repeats outside generated code, most were imports and constants. Two heaps and two linked
queues stay, as each is a few lines around its own index field. The check of a seal's semantics was written three times, and is
now `Seal.Supported`. The only file of ours over 700 lines was the style sheet, which is now two.
