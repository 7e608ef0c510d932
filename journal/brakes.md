# Brakes on cells that do not catch up

## Problem

Logical time goes on while a cell waits, so a part that sends in every epoch owes all the messages of an outage. Those are fixed by the journal, and new ones fall due as fast as ever.
A cluster that is behind also carries less than a calm one. So a flood that used two of three cores [never caught up](bugs/a-flood-outran-a-lanes-return.md).

## The rule

A cell that is late, and is not catching up, gets a **brake**: in the epochs from then on, it may send other cells only a trickle. So a cell is slowed in logical time only while it is late in real time anyway.

| Step | Who decides | How |
|---|---|---|
| A cell is a sender | Its copy | It has lately sent more than the trickle of 8 KiB a second. |
| It is not catching up | Each worker | It is over 1 s behind its lane, and by what it gained in 2 s would need over 15 s. That lasts until it is within 0.5 s. |
| It gets a brake | The lane's leader | Two copies say so, no two keep up with it, and its shard's digests are over 30 epochs behind. |
| The same, in a lane without a leader | The control lane's leader | Any worker says so, and the lane has sent no report for 1.5 s. |
| It rests | The cell, under semantics 7 | No process's timer fires until the trickle has paid for what was sent, or for a second. Whatever a message wakes runs at once, and windows keep their times. |
| No timeout runs out | The cell | It does not rest while one process has a timeout and another has any timer, since the first may be waiting for the second. |
| It loses no mail | The cell | It does not rest while over 256 KiB of mail waits, or an eighth of its room, or any in a job that is three quarters full, unless it has taken none for 5 s. |
| It is released | The lane's leader | It is no longer named so. A copy also tells of a brake on a cell that is current, which another leader may have set. |

The fourth row is why a long outage leaves little to make up. The brakes lie among the markers that the lane takes when it returns.

## Options

| Option | Verdict |
|---|---|
| [Lower ceilings, and dearer crossings under them](experiments/ceilings-for-floods.patch) | Tried earlier. Fuel pays for taking messages too, so a ceiling that stops a flood fills its receivers' mailboxes. And the right ceiling has to be estimated, where a brake is on or off. |
| A window on what the marker does not call settled | It needs no worker's word. But settling needs every lane, so a dead lane would stop the others' calls. |
| A window that receivers open by echoes | Not built. A part that has ended cannot answer, and a rerun or a restore would have to supply the echoes, or its cells would wait for ever. Without a brake's decision, a cell just runs. |
| A flag in the seal for a lane that is down | It would slow every sender in that lane, and does nothing for those that send to it. |

## What went wrong

The leader at first went by the second fastest copy, as for [ceilings](busy-neighbours.md#ceilings). When a zone returned, its copy of a service named that, and another copy was just then 30 epochs behind. So a sound service was braked twice, for 0.1 and 0.2 s.

Nobody released the brakes of a lane without a leader, so they held for up to 5 s after it had caught up. And the mail that a brake let wait could be refused by a job with little free memory.

**A brake at first stopped every step, while timers went on.** A process that asked another in its own part could then [time out](bugs/a-brake-failed-a-job.md).

## Limits

- A flood that the cluster cannot carry runs in spurts, and the hashes lag by some seconds. With five times the flood that fills two of three cores, they were at most 550 epochs behind, every message came in order, and a bystander waited up to 2.1 s.
- Only what timers pace is slowed. A cell that passes on each message is not, but its sources are: clients by rations, and other cells by their brakes. Nor is a loop that never sleeps, a cell that always has a timeout open beside another timer, or one with over 1,024 timers.
- A sleep can last up to a second longer, which a program sees in `now()`.
- The first three seconds of an outage are still owed.
- Each braked cell costs a decision every 1.7 s, which the grids keep until its lane is back.
- Replies and telemetry have no brake.
