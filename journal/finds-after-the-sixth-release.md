# What testers found after the sixth release

Independent testers (models) tried real processes for 12 to 45 minutes each, on a crowded machine. The first three took the work that had followed 00ee13eb, and the others took the fixes. Each find repeated, and had a control that passed.

| Part | Finds | Caused by a fix | The worst |
|---|---|---|---|
| The core | 5 | | Released rules had been changed in place. |
| Clients and connectors | 8 | | [An estimate dropped its feed-forward](bugs/measurements-that-conditions-read-were-changed.md). |
| The operator's tools | 6, and one of the above | | A restore's copy ended without its checkpoints. |
| Fixes to access and reruns | 4 | 2 | A corrected script got cancellations that it never made. |
| Fixes to agents and kits | 6 | 4 | [A list was submitted five times](bugs/one-bad-circuit-failed-its-list.md). |
| Fixes to scripts | 8 | 8 | Saved steps ran again, and destroyed a user's edits. |
| Fixes to the backup | 3 | 1 | One slow replica held the archive back. |
| The fixes of those fixes | 5 | 4 | [A moved file came out empty](bugs/a-repository-stayed-behind-in-a-resume.md). |
| [The record against every promise](promise-check-14.md) | 1 | 1 | A sound resume exits with 1. |
| All | 46 | 20 | |

The last fixes have had no tester.

**What the numbers say.** Fixes that guess caused most of the new bugs: which exception means that a vendor ran nothing, which files a step may make again, which module a computed name means. Each guess that was made sharper failed on its other side. The testers found these soonest by running the last release beside the new code, on scripts and vendors of their own.

One loss was traced then, and [fixed later](bugs/a-checkpoint-within-a-stall-voided-its-backup.md).

## What the fixes cost

`reprise bench workloads/corvane.json --journals 5 --replicas 5 --duration 12` ran three times for each build, in turn, on a quiet AMD EPYC machine of 32 cores. Every run passed all six checks. Runs with faults were not timed.

| | 00ee13eb | 5d2d9d45 |
|---|---|---|
| Route p99, ms | 12.0, 11.1, 10.6 | 11.8, 11.1, 13.0 |
| Cores | 16.7, 15.4, 15.5 | 15.1, 15.2, 15.8 |
| Memory, GB | 8.5, 8.0, 8.2 | 5.3, 5.4, 5.3 |

The host took 0.65 cores from the slowest run, and at most 0.2 from the others.

## The fixes after fe9885a1

Five more independent testers (models) took those fixes, in the same way.

| Part | Finds | Caused by a fix | The worst |
|---|---|---|---|
| The backup, and reruns | 4 | 2 | [A slow bucket fell behind](bugs/a-slow-bucket-fell-behind.md). |
| Scripts | 6 | 5 | [A resume lost rows](bugs/leaving-out-repeated-lines-lost-rows.md). |
| Access and services | 4 | 3 | [A flood got its sender's other calls refused](bugs/a-flood-got-its-senders-other-calls-refused.md). |
| Agents and kits | 7 | 5 | [A vendor's running job was forgotten](bugs/a-forgotten-job-blocked-its-device.md). |
| The record of clients' requests | 1 | | [A quick repeat showed an ended job as running](bugs/a-quick-repeat-showed-an-ended-job-as-running.md). |
| All | 22 | 15 | |

| Kind | Finds | Caused by a fix |
|---|---|---|
| Lost data | 5 | 2, and the lesser half of a third |
| Wrong answers | 6 | 5 |
| Security | 2 | |
| Hangs | 1 | 1 |
| Refusals, slowness and the rest | 8 | 6 |

Two fixes to scripts were taken out, since the old bugs were less bad. A third, to the queue's count of use, was taken out when the simulator found that it broke containment.
Guessing was again the main cause: which line is a repeat, which error is a denial, which list a vendor would refuse. Both changes to scripts that lost rows or failed an open had their own passing tests, and the first had listed its loss as a limit.

A sixth tester took the agents' fixes of these finds, and is not in the tables. It found two more bugs, both from saving results after a provider's death, and three small faults. [That saving was taken out](bugs/a-dead-providers-agent-let-a-command-run-twice.md). The other fixes of these finds have had no tester.

## The fixes after d04e8989

Nine more independent testers (models) took part. Three took d04e8989, one kept the record of clients' requests, and five took the fixes that followed. Leads that did not repeat are not counted.

| Part | Finds | Caused by a fix | The worst |
|---|---|---|---|
| The core's limits, at d04e8989 | 3 | 2 | [Notes overfilled a worker](bugs/notes-overfilled-a-worker.md). |
| Clients, at d04e8989 | 4 | 1 | [A late share came back](bugs/a-late-change-came-back-in-an-earlier-job.md). |
| The operator's tools, at d04e8989 | 1 | Not known | A false alarm after a restore |
| Fixes to brakes, studies and services | 4 | 3 | [A brake failed a job](bugs/a-brake-failed-a-job.md). |
| Fixes to outages and disks | 2 | 1 | Half-empty disks stayed full. |
| Fixes to the backup | 5 | 3 | A restore started a leaver's schedules again. |
| Fixes to agents and kits | 3 | 2 | Two of a vendor's jobs overlapped. |
| Fixes to scripts | 4 | 3 | A step that ran again destroyed later steps' work. |
| The record of clients' requests | 1 | 1 | A sound resume exits with 1. |
| All | 27 | 16 | |

| Kind | Finds | Caused by a fix |
|---|---|---|
| Lost data | 1 | 1 |
| Wrong answers | 8 | 6, two of them only in part |
| Security, with calls that end a shared service | 7 | 2 |
| Crashes and hangs | 5 | 4 |
| Refusals and the rest | 6 | 3 |

Five fixes were taken out again, three to scripts and two to agents, since the old bugs were less bad. The fixes of the last five rows' finds have had no tester.
