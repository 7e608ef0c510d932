# The promise check

An outside checker runs each node as its own process, records what clients send and get while nodes fail under load, and judges that record.
Directed cases, which first showed the bugs in [bugs/](bugs), cover promises that it does not. Both are kept outside this repository.
Whoever ran them wrote none of the fixes. Every run is below, and commits after `517c736` were not checked.

The runs had 8 of a machine's 32 cores, and the machine was shared with up to seven other workloads. Its load average was between 18 and 230.
No failure is put down to that: each has a cause in the record. Lengths of stalls mean little under such load, and are left out.

## What failed

| Failure | Evidence and cause | State |
|---|---|---|
| One request id named two jobs | The list held a job refused with `unknown_program`, and one that ran. With no fault, 36 programs of 1 MB and then another one twice showed it at `434cc62` and at `ed40cd2`. | [Fixed](bugs/one-request-two-jobs.md). Those steps and the seed pass at `517c736`. |
| Streams ended without need | Two seconds after a restart of everything, each new stream ended with word of a loss. The load was over by then, so no stream was owed a reply, and the run lacked what it must cover. `ed40cd2` passes the seed of `device-power`. | [Fixed](bugs/streams-ended-after-a-power-cut.md). Both seeds pass at `517c736`, on the unchanged checker. |
| Every copy of a checkpoint lost | All packs are deleted before they are archived. In one run of two, no grid could start again, and the cluster stood still. It named the cause. | [Open](bugs/checkpoints-lost-to-new-disks.md) |
| Waiting for a lost machine | After a power cut, four of five nodes were up, and took no input for 20 s. Nothing was lost. | [Open](bugs/waiting-for-a-lost-machine.md) |
| An old image of a grown cluster's founder | It still forks the cluster if the client is as old as the image. | [Open](bugs/an-old-founder-forked-its-cluster.md) |

## Changes to the checker

**Kept: the lease.** The checker only counted commands that start after their window was revoked or released. [A patch](experiments/promise-checker.patch) holds them to the
[lease](leases.md): at most a second later, plus the 250 ms that the checker allows everywhere, and never in another job's window. It adds two planted bugs, for 36. Both selftests
pass with it, and a second reader found it as strict. It judged all the runs below as they ran, or from their saved records, if they had a counted device. The exceptions are the first
`mix-all-3` and `device-kills-stale`, and the two runs at `517c736` on the unchanged checker, none of which counted a late command.

Only two commands in all began after their window was given up, by 1 ms and 26 ms. So the bound held, but these scenarios hardly press on it. The directed case of a second agent, which
cancels a job while its agent is cut off, is the better evidence.

**Withdrawn: a longer load.** The ended streams were first taken for a permitted notice, and the load was made to go on for 4 s after the last fault, not 1 s. That was wrong: the notice was a
bug, and the longer load hid it. Runs with it are marked †. They make every check, but would not show that bug.

## The standard set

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

## Other runs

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

## Directed cases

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

## Not checked

Nineteen of the 181 directed cases (nine more are scenarios above). Among them are the four heaviest: many windows, too large a schedule, many programs, and a lane that lacks a majority. The outside checker's other scenarios.
`reimage` and `device-one-clock`, which failed by chance at `ed40cd2`, ran three times and twice, not five times. Nothing here tests the rates, or 400 nodes.
