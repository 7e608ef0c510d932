# The session's door

## Problem

A session must run all that it accepts. Its memory is bounded, several processes may feed it, and it can wait days inside `book`.

## Design

A bound in the client cannot see what other clients have queued, so the session decides. Its main process, the door, waits for nothing
but messages. It turns each request's commands into text, which takes an eighth of the memory, and counts that against three eighths of
`memory_mib`. The rest is for results.

A batch's first message says how many bytes follow, and room is kept for them for a minute. The door holds them until it has the last, so a batch is taken whole or not at all.
Each message gets a receipt, and `submit` returns when it has them all. It sends four messages at a time, since untaken ones lie decoded
in the mailbox. If there is no room, it asks again while room keeps coming free, and gives up after 5 s without any.

The door alone ends a session, when it is closed or expired and has no unanswered request. So none ends with commands that have a receipt.

Receipts go under the negated tag, because an earlier client would take one for the answer to its batch. Such a client asks for none, and
gets an error for each command that has no room. A session of an earlier release has no `room` among its arguments, and is sent batches as before.

## Cost

One circuit in a session took 5.5 ms, against 5.1 ms before, over 300 runs on a loaded machine. `submit` now needs the session's worker
to be running, though not the log to be verified: a pushed receipt counts out of order.

A cancellation still waits while the session is inside `book`, and frees its room only then. It is taken before any command starts.
