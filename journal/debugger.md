# Replay as a debugger

## Problem

A researcher whose run failed wants to know why, and did not log the answer. Storing a cause with each record would answer
it, but at 2 million records a second, and would make the debugger's needs part of the hashed format.

## Choice: derive causes on demand

A cell keeps causes only while it is observed, and the debugger replays the cells on one chain from their checkpoints. Nothing is
stored, so old runs gain from every improvement. Each block is checked against its digest before it is shown.

The first observer gave each record the last input and delivery before it. Reading it against the questions showed three gaps:

| Gap | Effect | Now |
|---|---|---|
| A crossing gathers the messages of many steps, and its record had the cause of the last | A plausible, wrong chain | A cause for each message, and the receiver notes which it took |
| A timer's cause was the marker | Any loop with a `sleep` ended at "time passed" | The cause of the step that began to wait. Runs of sleeps are merged, or causes would form a list without bound. |
| A failed thread is cleared before its error is logged | No variables at a crash, the commonest question | An observed machine keeps the failed stack |

The grid is not replayed. It decides in the epoch of the input, so a decision's cause is found by matching ids in that epoch of
the control lane. Loading the grid's checkpoint would have made each question cost as much as the whole grid's state.

## Diff

| Option | Why not |
|---|---|
| Compare blocks or epochs | No two runs share them |
| Compare each part's records in order | Two processes that sleep interleave differently, and that would be the first difference |
| Compare each process and reservation alone (chosen) | |

It shows the first difference of several threads, not one. Two runs often get different devices first, which would hide the rest.

## What the tests found

A test asks `why` of every record in the golden journal: 702 at the time, each of which must reach an input without going forward
in time. Those on a real cluster found three faults:

- Access to the next job on a chain was read from the catalog as of the chain's epoch, so a job that had just been shared still
  counted as private. The gateway's own check is now the only one.
- "No special cause" and "the chain ends here" were both a nil next step, so a chain ran on past a private service's end.
- A process stopped inside `emit` showed the line after it.

## Measured

A local cluster with 4 cores a node, on a 32-core machine at a load of about 16; three runs, including the command's start.

| Question | Time |
|---|---|
| `why` of a small failed job | 37–43 ms |
| `why` along 3,000 hops between 4 parts | 114–148 ms |
| `inspect` of a job with 100,000 processes | 136–285 ms |
| A job of 1.5 million records in a few epochs: `replay`, for comparison (one run) | 0.8 s |
| `why`, to the limit of 100,000 steps | 2.9–3.5 s |
| `inspect` at its end | 3.6–4.4 s |
| `diff` with an equal run | 6.9–7.7 s |

Searches and `diff` decode every record into a message, which is the first thing to make cheaper.

## Bounds and fine points

- Of a long chain, `why` shows the first 18 and last 6 steps, and walks 100,000 at most.
- `inspect` cuts values at 256 bytes, a stack to its first and last 16 frames, reservations to 100, and a mailbox to 20 messages, or 1,000 with `--process`.
- `why` and `inspect` replay a part from the checkpoint before, which in a busy cluster is 1 to 30 s back, at about 700,000 messages a second.
- `reprise diff 7 8` shows how the submissions and the devices' settings differ, and then the first difference in each process and reservation. It also compares the calls and answers that each part sent to other jobs, by content and in any order. It ignores timing, how a window waited, moved or came free, and the ids of jobs, faults and sessions. If one job continues another, it also ignores windows and all that was sent. Of Python's sessions, it compares only requests, outcomes and settings, and names the first number that changed.
- In JSON, `complete` is false if a job is still running, one is 64 MiB of records ahead, or there are over 524,288 calls and answers.
- For a script, `basis` in each command's JSON says what was computed again and what was only read.
- Evidence of an untrusted job fails to verify only if it was exported after the fault.
