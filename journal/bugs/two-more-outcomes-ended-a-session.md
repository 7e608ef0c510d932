# Two more kinds of outcome ended a session

**How it showed.** An outcome of 7 million one-digit samples, which is under 15 MiB, ended its session for lack of memory. Streamed shots whose `phases` were a float and then a long list ended it with a reply that was too large.

**Found by.** A tester of the fix for [large outcomes](a-large-outcome-ended-its-session.md), on the running system.

**Cause.** The first try at a part copied all the samples twice. And a shot was taken for plain floats if its first element was one.

**Fix.** The first try has no more entries than could fit in a part. Every element of a shot is looked at.

**Tests.** `test_millions_of_small_samples_do_not_end_their_session`, `test_shots_of_a_phase_and_a_trace_do_not_end_their_session`.

**Cost and limit.** 500 streamed shots of 4,096 phases took 1.8 and 2.3 s, against 1.8 and 1.9 before. To encode every shot took 2.5 and 3.2 s, and was dropped.
An outcome of millions of tiny lists can pass the job's memory as it arrives. Its command is then tried three times, and fails with `mailbox_full`.
