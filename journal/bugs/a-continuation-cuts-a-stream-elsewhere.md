# A continuation cut a borrowed stream elsewhere than its job did

**How it showed.** `rerun --continue` of an unchanged program promises each process what it got in the rerun. That failed for a streamed command whose shots did not fit the mailbox together, if the process slept or waited for something else meanwhile.
With shots of 10,000 numbers and 16 MiB:

| The program | Its job, and a plain rerun | Its continuation |
|---|---|---|
| Sleeps until 200 shots have come | 52 shots, `mailbox_full` | 65 shots, `mailbox_full` |
| Sleeps 50 ms, and then keeps up with 400 shots | 400 shots, `ok` | 78 shots, `mailbox_full` |
| Keeps up, and never sleeps | 400 shots, `ok` | 400 shots, `ok` |

Before [a lost shot failed its command](a-session-is-not-told-of-lost-shots.md), the second continuation was `ok` with 78 shots.

**Found by.** The author of that fix saw the first case, and a tester of it the second, on the running system.

**Cause.** A loan had all the shots that the device gave, and the cell takes them at once and not at the device's pace, so a short pause let them all pile up.
They then met a mailbox of another size: it is half of the memory limit, which a continuation raises by the size of its loan. The outcomes of many commands that were sent together overflowed in the same way.

**Fix.** The loan of a command that failed in the rerun has only the shots that it got there, and then that failure. In semantics 3, borrowed results wait packed, as the loan had them, and each is decoded when it is delivered.
They take none of the mailboxes' room, so they neither overflow nor crowd out live messages. They count as the job's memory, which was raised for them. One waiting message holds all of a command's consecutive shots.

To let shots wait for room was not built. A process may wait for a later outcome before it reads them, so that would need a timeout, and checkpoints of commands that are half answered.

**Tests.** `TestAContinuationGetsTheShotsThatItsJobGot`, `TestAContinuationsOutcomesDoNotOverflowItsMailbox`, `test_a_continuation_cuts_a_stream_where_its_job_did`.

**Cost.** One more pointer in each message, and a new form of saved message. The debugger shows the size of waiting borrowed results, and not their values.
