# Appendix to the specification: earlier semantics

The [specification](../docs/specification.md) describes semantics 4. Older journals replay under their own rules, which differ as this page says. Each difference is [one method](#methods) in `internal/core/rules`.

## When each rule began

| From | Rules |
|---|---|
| 2 | Steering; a seal's checkpoint value 2; the *ended* input; a reply's address in a client's message; logging a device's settings, which a cell passed over before; digests' contents; the pace; loans; absent replicas; packs; `stripes` in place of `frames` in a data lane's receipts |
| 3 | Doubted seals; leases, `missed`, the two numbers in a closing item, and errors that begin with `window_ended: `; `delivered_epoch`; a census before a message is weighed; refunded fuel for refused calls and messages; loans' `process`, `rank`, `booking`, `failure` and `stream`, packed borrowed results, and booking later stand-ins; the allowance of looks for lists; granting a `no_freed_time` job's list on a device that is down; the calendar's list of what the grid also forgets; the grid's room; `name_taken` for an agent; refunds of past time, and bills |
| 4 | The queue; runners; `once` commands; pauses; `unused_outcomes`; the price of refunded stretches; checkpoints' digests; and all that the [methods](#methods) list |

## Inputs

| Kind | Name | Lanes | Body |
|---|---|---|---|
| 15 | receipts | data | `Receipts`: replies and commands that left [on one copy's word](../docs/specification.md#wrong-copies). Only in semantics 3. |
| 16 | audits | data | `Audits`: which receipts and stamps had been checked. Only in semantics 3. |

Under semantics 1 and 2 the grid skips, unread, every field that the release of those rules lacked (`internal/core/rules/schemaN.go`). But under 1, a journal node's
`removed_agents`, `overload` or `steer` is rejected and logged. The control lane's leader drops fields that it does not know from agents' and workers' inputs before it saves them.

## Exactly once

Semantics 1 forgets streams by time alone. Before semantics 3, a submission with only the hash of a program that the grid lacks made a job that was refused with `unknown_program`.

Semantics 3 rejected a change unless (`seen_epoch`, XXH64 of the change) was above that of the last change to the same thing, and under 100,000 epochs old. One without a sealed `seen_epoch` always took effect.

| Semantics | A lane refuses results from an agent that no decision has named to their cell |
|---|---|
| 3 | For every cell. It forgets one once its job has ended and 32,768 later ones have had agents. For 10 minutes after the switch, cells from before it that it did not know take anyone's, even once an agent is named. |
| 2 | For its last 32,768 started cells |
| 1 | Never |

## Wrong copies

Under semantics 3, an output could leave on one copy's word and be checked afterwards. Those journals hold receipts and audits, which replay ignores, and they may hold a `Divergence` with `sends`.
That is a control input alone, and evicts nobody. It lists replies, commands and stamps that took effect, and for which the agreed copies logged no `Sent` record in that epoch.

- The grid logs a fault, whose scope is each sender's job and each destination's, in order of id, and sets their `mismatch`. It leaves out a job that is already marked for that
  epoch or a later one and need not end, and logs no fault if that leaves none.
- A running job that sent a wrong crossing or command is terminated, and its group is spared. If the crossing was for the grid, the grid ends that part as `terminated` at once; if
  the part has already ended, its cell is told to stop.
- An `unchecked` stamp is one of an unbalanced epoch whose sender's records could not be had. It counts as wrong, and only the fault's wording differs.

Such a fault revokes no window.

## Inside a cell

Before semantics 4, any worker could send an `Overload`. Before semantics 3:

- A restart put a message that the process had not woken for at the front of its mailbox, and left its `call` open for up to an hour.
- A lost shot was only logged as a rejection, and a session took another in its place.
- Waiting messages from outside and unanswered calls were held against the memory limit, and calls had no bound of their own.
- All waiting messages had one room.

A program keeps the language that it was compiled under:

| From semantics 3 | Before |
|---|---|
| A message holds copies of frozen lists, dicts, sets and arrays, which can be changed. | Within a part, it shared them, frozen. |
| A format's `0`, precision and conversion mean what they do in Python, in any combination. `{:.3d}` and `{!r:.2f}` are errors. | Some combinations gave other text. |
| `round` to very many digits, and `cmath.sqrt` of a subnormal number, are right. | They gave 0. |
| `conjugate()` of a complex number or matrix, and `H` of such a matrix, turn an imaginary 0 into -0. | It stayed 0. |
| `linalg.eig` gives a real matrix with real values vectors of length 1. | Those of a repeated value could be shorter. |
| A traceback has the line `... calls left out: N` where it skips calls. | It had no mark there. |

## Loans

| Semantics | A command takes |
|---|---|
| 4 | Its process's next entry, if the device of its window and the SHA-256 of its JSON match. An entry that does not match is passed over. |
| 3 | Its process's next entry, if the device of its window and the SHA-256 of its JSON match; or else the first outcome that matches in both |
| 2 | The first outcome that has the SHA-256 of its JSON, and a device that the booking allows |

## The calendar

| Case | Rule |
|---|---|
| A domain whose first choice is down | Before semantics 3, a stated time was refused, and a window on another device was kept however far away. |
| `at_least` | Before semantics 3, it did not take a gap that ends at maintenance. |
| A list with a stated time, of which a device is down | Before semantics 3, each request forfeited the windows of the one before. |
| A grant that crosses a request to keep its place | Before semantics 3, the cell used the window, which that request then refunded. |
| The project that pays | Before semantics 3, a job kept the project that it named, though that was removed or its owner had left. |
| A provider's maintenance | Before semantics 3, adding and removing it reached only the devices on offer. The switch keeps each entry that such a device has. It excepts the devices that lack the entry, and each retired device that has none of its provider's by that name. |
| A program in the language of semantics 1, which lacks `refresh` | From semantics 3, the `result` message with a command's outcome has a further field `window`, with the reservation's present times, if the grid may [bring that forward](../docs/devices.md#windows-that-move). |

## Leases

Semantics 2 announces windows 14 to 15 minutes ahead, semantics 1 at their grant, and neither has a lease.

| When | The grid |
|---|---|
| The switch from semantics 1 or 2 comes | Counts each incarnation as told of all that earlier rules announced, until its `Heard` names that epoch. A switch to semantics 4 follows a full stop, and does so only if its seal is doubted. |

## Faults and refunds

Before semantics 3, an agent's restart revoked the windows that were open or started within 50 ms. A window was refunded only from when the grid heard that its cell kept it or gave it up.
Under semantics 3 a payment keeps only the last 32 stretches.

| Fault | Revokes |
|---|---|
| Out of memory, raised only by a worker of the first release | None. The job is terminated, and its group is spared. |

| From semantics 3 | Before |
|---|---|
| Only a job's first escalation raises a fault, and a job whose part 0 has failed shows that error. | Each part raised one. |
| Under `abort_owner`, a fault takes the members that no earlier fault has terminated, each by a `scope` record after the fault's own. | Every fault listed and told them all. |
| An order to terminate names no devices. In a job of several parts, any other notice has about 2 KiB of names, and then only those on which its part has lost a window. | Each part got all on which its job had lost one. |
| The first eight processes in a notice's scope, a lost window's holder and its parent get every notice. Any other gets none while it has one of that fault to take, or 16 of any. Notices count as memory. | Every process in the scope got each. |

Under semantics 1, every device fault is for good. Freed time goes only to a job that lost a window on that device, that `replaces` a terminated one, or that has `spare_time`; if
refused with `no_spare_time`, it books as usual. A fault refunds nothing, but makes the job's next bookings free. Only `movable` windows move, and never past another. The upgrade
opens all freed time to every job.

## Storage

Under semantics 1, a checkpoint of any size is chunks in the lane. Checkpoints stored before semantics 4 have no digest, and load unchecked. The grid's checkpoint has `bounds`, `closures`, jobs' `payers`, parts' `bills`, payments' refunded stretches and the fields for leases only from semantics 3.
Data lanes' archived segments from semantics 1 lack carried bodies, so reading a job there replays the grid, and all other jobs too if it got a message from one.

| An archive's object | Holds |
|---|---|
| `recovery-N`, `lane-N/fork-K`, `lane-N/NUMBER.fork-K.*` | Only in `root`, after an earlier release's recovery: where the cluster began again, how many segments the lane kept, and its later ones. A fork may undo those just before it. |

## Methods

These methods of `rules.Set` tell semantics 4 from 3:

| Method | From semantics 4 |
|---|---|
| `NamesWhatItReplaces` | A change to a quota or to maintenance [names the version that it replaces](../docs/specification.md#exactly-once). |
| `NamesSenders` | A control input's record names who sent it, and for whom. |
| `ListsServices` | A job's description has the ids of the services that it links to. |
| `ShowsSettings` | A command's results and outcome have the device's `settings`. |
| `WritesAllData` | A payload [may hold NaN, infinities and any key](../docs/language.md#json). |
| `LendsExactly` | An outcome is [lent](../docs/specification.md#loans) only to its own process and position. |
| `RefundsStalls` | A [stall inside a window](../docs/specification.md#leases) is a fault, and is refunded. |
| `KeepsEveryRefund` | A payment keeps all the stretches that it has [refunded](../docs/specification.md#refunds). |
| `TellsOfFreedRoom` | A fault has `freed_room` once it has terminated a job, or a window is forfeited in its name. |
| `DatesOutages` | A device fault has `expected_end` if its provider stated one, and `ended_at` once its last device is back. |
| `SwitchesAtAFullStop` | A switch from semantics 1 or 2 counts every agent as stopped, unless its seal is doubted. So windows that have yet to start are kept. |
| `QueuesFairly` | There is [a queue](../docs/specification.md#the-queue), and [the calendar](../docs/specification.md#the-calendar) leaves it gaps and bounds stated times. |
| `MovesUpSooner`, `MovesWithNotice` | Awaited windows [move](../docs/specification.md#the-calendar) in their last second too, and short ones keep 260 ms of notice. |
| `ForgivesStaleClocks` | A stated start that is a little late [gets the rest](../docs/specification.md#the-calendar) of its window. |
| `LeapsIDs` | A `Loss` makes the ids of jobs and faults leap. |

These tell semantics 3 from 2:

| Section | Methods |
|---|---|
| [Inputs](../docs/specification.md#inputs) | `Knows`, `KnownFields` |
| [Exactly once](../docs/specification.md#exactly-once) | `OrdersChanges`, `DropsBareSubmissions`, `GuardsEveryCell` |
| [Wrong copies](../docs/specification.md#wrong-copies), [undelivered replies](../docs/specification.md#undelivered-replies) | `AnswersForReplies` |
| [Inside a cell](../docs/specification.md#inside-a-cell) | `RestoresMailInPlace`, `FailsAtALostShot`, `WeighsMailAlone`, `KeepsMailApart`, `LeavesRoomForResults`, `RefundsRefusals`, `DropsOrphanedCalls`, `ThawsMessages`, `FormatsAsPython`, `KeepsTinyDigits`, `ConjugatesZero`, `ScalesRealEigenvectors`, `MarksOmittedCalls` |
| [Loans](../docs/specification.md#loans) | `KeepsLentDevices`, `BooksQueuedStandIns` |
| [The calendar](../docs/specification.md#the-calendar), [the grid's room](../docs/specification.md#the-grids-room) | `WeighsDodging`, `FillsGapsBeforeMaintenance`, `PacesSearches`, `PaysForKeptWindows`, `FollowsMembership`, `ClosesProviders`, `ShowsMovedWindows`, `ForgetsDevices`, `CountsBytes` |
| [Leases](../docs/specification.md#leases) | `LeasesWindows` |
| [Faults](../docs/specification.md#faults) | `BindsAgents`, `FailsOnce`, `SweepsGroupsOnce`, `ShortensNotices`, `SparesBystanders` |
| [Refunds](../docs/specification.md#refunds) | `RefundsFromTheFault`, `RefundsFromTheRelease` |

## The language

A job that was submitted under [semantics 1](../docs/operations.md#upgrade) has no `**`, `@`, complex numbers, matrices or `statistics`, nor
`,` and `%` in formats. It rejects a message that holds a complex number or a matrix. One that was submitted under semantics 1 or 2 keeps
[its formats and frozen messages](#inside-a-cell).
