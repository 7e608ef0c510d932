# A plain confirmation cost a script its booking

**How it showed.** A script had a booking for the next day, and used the queue meanwhile. After a restore it was suspended, and its status advised `reprise confirm`. That failed it at once, with `outcome_unknown`, and so freed the booking.

**Cause.** No turn of the queue is sure, so its commands get that error. A program can go on from there to its sure window. A script raises the error, and its job ends.

| Option | Against |
|---|---|
| The host interrupts a set-back script that asks for a turn | It misses a command that is in the record already, and on a runner counts as a crash. |
| The host interrupts such a script when it fails | The error is in the record, so each resume raises it again. |
| The session asks for turns until one holds | Each would log a fault. |
| **The session keeps the commands until repeats are allowed** | A script that would have caught the error now waits too. |

**Fix.** A script's session takes that error for a revoked turn if the loss's fault has come during the flight, or if the job is restricted. It then waits, and runs the commands once the owner has said `--allow-repeats`, which the job's status names.
No message says when that is. But a command in a window that is over is told `outcome_unknown` until then, so the session sends an empty one, at gaps that grow to 30 s. It reaches no device. Sessions that are jobs of their own have no other booking to lose, and are as they were.

**Wrong guess.** The first version heeded only the fault's message. That had often come while the session was still waiting for its turn.

**Test.** `test_a_script_that_uses_the_queue_keeps_its_booking_until_it_may_repeat`, which restores real processes with `--wait-for-copy`, and deletes the old archive.
