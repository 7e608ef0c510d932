# Reruns, continuations and settings

A mistake in a program's last line cost its device time again, although the journal held every result. The log had only
fingerprints of commands and outcomes. And when an operator raised `readout_error`, half the shots were wrong and no record said why.

## How a rerun is fed

| Option | For | Against |
|---|---|---|
| Play the job's tape to the new program | Exact: the same `now()`, faults, clients and order | One more `sleep`, or a longer booking, and results arrive before their commands and are rejected |
| A made-up grid that grants at once and answers from a table | Timing cannot matter | An unchanged program gives another result if it met a fault, a window's end, a client or a free-running device |
| **The tape while the program keeps to it, and the table where it does not** | Both | Each window and command must be put in one class or the other |

Only the third was built; the first two were ruled out on paper. A booking is the tape's if it equals the recorded request and is made before
the tape's answer. A command is the tape's if it has the same place in such a window and none of its results has gone by.

Commands are matched in the order of their recorded process, and in any order among processes. One order for the whole part would
stop a sweep whose two devices interleave differently. No order at all would let a program skip a command, or swap two, unnoticed.

The danger is an answer that nobody measured: the cell itself ends a command when its window does. So the rerun reads its own records,
and stops if the program was given an error that the job never got. The first version found a free-running window that was held too long by
the agent's closing item. A test showed that a released window may have none on the tape, and the rerun then succeeded on a short
stream. It now asks whether the recorded window ran its time.

## How a continuation borrows

| Option | Against |
|---|---|
| Wrap `book` and `run` in Starlark, with the outcomes as arguments | Another program hash and traceback, and the marks in the log would be the program's own word |
| The gateway sends the outcomes as inputs | A gateway that dies leaves the job waiting for ever |
| The cell reads the old job's tape | Its replay and evidence would need another job's history |
| The outcomes are part of the submission | They must fit in one: 7 MiB, which is about 50,000 commands with small counts. They also pass through the grid, once for each part. Kept for loans of up to 256 KiB. |
| The cell asks for more as it uses them | Least memory, but some node must serve the old job's history for as long as the new one runs, and a stand-in's time would pass while it waits. Not built. |
| **The gateway sends them all first, and the cell runs nothing until then** | The cell holds the whole loan, so its memory limit is raised by that much |

The last is the second without its flaw. The call returns only once every instalment is saved, so a gateway that dies has acknowledged nothing, and the client's retry goes on at another.
That one must make the same loan, so a job that continues a running one notes the epoch that was read. If nobody retries, the job fails after ten minutes, before its first step.
A loan of 280 MiB took 11 s from submission to result on a machine at a load of 60, after 9 s for the rerun.

Finding an outcome was a scan, which is quadratic when one process runs ahead of another. It is now a look-up by request and device.

The gateway does a rerun first, and lends only what that took. Booking real time at the start would have been simpler than stand-ins, but
the job would queue and pay for a window that it may never use. The loan names commands by SHA-256, as circuits are often larger than their counts.

## Where settings go

Adding them to the outcome's value would change what programs see and return. A new flag would reach a cell of the first release, during
an upgrade, as a streamed result. Such a cell passes over the close of an unknown reservation without a record, so settings travel in that form, and the
agent need not know which rules are in force. They are sent once for each window and after each change: 200 bytes, which would be several times a small outcome.

## Cost

On a local cluster, with the machine's 32 cores at a load of about 45, a job of 20,000 commands took 28.5 s. Three reruns took 0.49, 0.34 and
0.33 s, and three listings as 12 MB of JSON 1.2, 1.1 and 1.1 s. A continuation that borrowed them all and ran 500 more took 1.3 s, once.

## Stops on another device

Of 180 reruns with other pauses, under device failures, 26 stopped at a command "for" one device whose recorded one ran on another. The program kept a window until it lost it, and then booked
the device that its current step named, so timing chose the device. In the case that was traced, the job lost a window during a pause, and the rerun, without that pause, still had it. Such a stop is right.
The same 60 jobs, unchanged, all gave their results with every command matched. With each step held to its own device, all 180 retimed reruns gave the recorded result.

## When inputs come early

A process is *on time* if it has had no outcome early, and the job had its timer too. If one that is ahead times out on something that is held back, the rerun is `stopped`.

| What | Comes early if |
|---|---|
| A message | The program has called `listen` as often as the job had, and no listener is on time. Or nothing is on time, and a listener is about to time out. |
| The order to finish | All messages have come, and it would cut no command short. While a process is on time, only when another is about to time out on it. |

If a part ends in the epoch and the state in which the job's did, the others go on until the record tells them; otherwise they are told at once. An order to terminate that only passes on the job's own end
is given only once the rerun has ended too. A finishing job drains where the record does, if its parts have sent each other what the job's did, and were idle in the same epochs.

## What a rerun gets

| The program | Gets |
|---|---|
| Sends the next command of one of the job's processes, with the same program, shots, inputs and device | The recorded outcome, once |
| Books what the job booked, and as early | The recorded grant, faults and results, at the recorded times |
| Books otherwise, or is slower | Its windows and outcomes at once. Such a window has the device of the recorded one that it stands for. Where a fault or a window's end cut a command short, the job's own next try on that device answers; if the job went on with another device, the window ends as the job's did. |
| Waits for clients, callers or `finish` | What the job got. Where outcomes come before their recorded time, these come earlier by as much, under [these conditions](rerun.md#when-inputs-come-early). |
| Makes the job's next call | The job's answer: at the recorded time if it calls in the same epoch, and otherwise at once, unless the job had given up on it |
| Sends a message between parts | Its recorded time on the way, if it is sent in the recorded epoch |
| Sends another command or call, has a call fail as none of the job's did, books a device that the job never had or more time on a free-running one, or waits past the record's end | `stopped` |

A process that is ahead of the record, and times out on something that is held back, also stops the rerun.

On a journal node, parts that do not fit in memory together take turns on the disk. A rerun is refused past 64 GiB of writes, if under 4 GiB of the disk would stay free, or if about four times one part does not fit.

## Bounds and fine points

- A rerun also stops if a command that has an outcome gets an error which it did not get in the job.
- In a continuation, a booking is given its recorded device, and made at the first new command, with the process's later ones. A booking of several devices is real from the start.
- In a continuation, a process that is spawned in another order is given its own outcomes and random numbers, but another pid.
- `commands` and `rerun` hold a job's commands and inputs in memory: up to 16 GiB, and on a journal node, half of its memory. Parts that do not fit together take turns on the node's disk. If the node refuses for lack of room, export the job, and rerun the file on a larger machine. A rerun returns 8 MiB of telemetry, and is stopped a million epochs or ten minutes of work after the record ends. A single command must fit [the API's limit](../docs/api.md#limits).
- `--continue` adds the borrowed outcomes to the job's memory limit, so a part can borrow up to a quarter of a worker's memory. The program starts once they have all arrived. If you interrupt the command before that, the job fails after ten minutes, having used no device.
- Nothing can be borrowed from a job whose device ran without commands.
- Evidence is your own, and so needs no sandbox, if your client configuration has its cluster's key, and its owner as `user`.
