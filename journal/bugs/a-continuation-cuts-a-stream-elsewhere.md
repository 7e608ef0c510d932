# A continuation cuts a borrowed stream elsewhere than its job did

**Open.**

**How it shows.** `rerun --continue` of an unchanged program promises each process what it got in the rerun. That fails for a streamed command whose shots do not fit the mailbox together, if the process sleeps or waits for something else meanwhile.
With shots of 10,000 numbers and 16 MiB:

| The program | Its job, and a plain rerun | Its continuation |
|---|---|---|
| Sleeps until 200 shots have come | 52 shots, `mailbox_full` | 65 shots, `mailbox_full` |
| Sleeps 50 ms, and then keeps up with 400 shots | 400 shots, `ok` | 78 shots, `mailbox_full` |
| Keeps up, and never sleeps | 400 shots, `ok` | 400 shots, `ok` |

Before [a lost shot failed its command](a-session-is-not-told-of-lost-shots.md), the second continuation was `ok` with 78 shots.

**Found by.** The author of that fix saw the first case, and a tester of it the second, on the running system.

**Cause.** A loan has all the shots that the device gave, and the cell takes them at once and not at the device's pace, so a short pause lets them all pile up.
They then meet a mailbox of another size: it is half of the memory limit, which a continuation raises by the size of its loan.

**Why it is open.** It was found just before the release, and no fix was tried. A loan would have to end where the rerun's command did, and its shots to wait for room, which is a new rule of the cell.
To avoid it, give the first job enough `memory_mib` for all of a command's shots, or take them with `recv` alone.

**Test.** `test_a_continuation_cuts_a_stream_where_its_job_did`, expected to fail.
