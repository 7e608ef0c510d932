# Tests read a lagging record once

**How it showed.** `test_nor_does_waiting_for_a_silent_one` demands one streamed result of each command that has no error. That failed in one full run, and did not say what it had found.

**Found by.** Continuous integration.

**Wrong guesses.** We first supposed that rows fall into commands by timing, but each command there has one row. We then passed over commands without an outcome, and could not rule out a doubled row. Crowded cores did not bring the failure back, since they slow the client too.

| Trial | Runs | Failures |
|---|---|---|
| Six copies beside the whole suite, on six cores | 60 | 0 |
| The same, with the client at the highest priority | 24 | 1 |
| And each sync of the log delayed by up to 40 ms | 24 | 4 |
| And pauses of 3 to 12 s in place of 5 | 60 | 11 |

**Cause.** The test was wrong. A result reaches its client before its epoch is verified, and the record of a job that has not ended reaches only to the last verified epoch. In each failure the last one to three commands had no row, error or end yet. Read again after the job's end, all 168 records had 60 commands with one row each. No row was doubled.

**Fix.** The test waits for the job's end, and demands all 60 commands. The product is unchanged.

**Others of its kind.** We ran the Python tests on builds that save hashes only every second, or every 2.5 s, so that each log lags. Two more failed, and now wait for what they read.

| Test | What it took for granted |
|---|---|
| `test_replies_that_no_node_holds_come_from_the_logs_in_order` | That replies are verified after 0.3 s |
| `test_a_session_fills_a_gap_until_a_command_is_too_long_for_it` | That a booking is in the log after a second |

Those runs also showed [a bug of `submit`](a-repeated-submit-called-its-job-cancelled.md).
