# Six tests failed in one busy run

**How it showed.** In a full run of the checks at a4640854, eight packages, three of Python's clusters and the compilers shared 32 cores.

| Test | Failure | Cause |
|---|---|---|
| Four in `internal/history/archive/restore` | Their clusters found no majority for a minute. Even dials on loopback timed out, and leaders handed over. | Too many clusters in one process; see below. |
| `TestAJobInADeadLaneIsNotCalledRunning` | `status` said `starting`, but `jobs` said `running`. | [A gateway used an old answer](stale-word-called-a-job-running.md). That is fixed. |
| `test_a_command_longer_than_the_rest_of_its_booking_spends_nothing` | `window_ended` | That is right if the machine stalled for 3.5 s of the booking's 4. It was not reproduced. The booking now has 40 s, and its long command the same 0.3 s too many. |

**No storm of elections.** Go ran as many of that package's tests at once as the machine has cores, which made 26 clusters in one process. With four cores to themselves they took 107 s,
and each waits only a minute for any step. The failed run had 30 handovers for workers' sake, in nine clusters of three lanes each. We then starved them on purpose:

| Trial | Result | Handovers begun |
|---|---|---|
| Four of the failed tests, on one core beside two busy loops | All passed, in 73 s | 6 |
| All 26 at once, on one core beside one busy loop | Nearly all failed, in 140 s | 32 |

Real nodes were also each stopped at random, and let run for 20 ms between stops, for a minute. The table counts the new leaders of three lanes, and gives the time of a short job.

| Longest stop | `7d163a99` | The third release |
|---|---|---|
| 0.1 s | 0; 0.1 to 0.5 s | 0; 0.2 to 0.6 s |
| 0.3 s | 2; 0.5 to 1.5 s | 6; 0.4 to 2.0 s |
| 0.6 s | 6; 1.2 to 4.1 s | 7; 1.3 to 5.2 s |
| 1.5 s | 3; two of three submissions gave up | 5; the same |

So the quicker failover moves no more leads than the release did, and moves do not grow as cores run out.

**Changed.** That package starts six clusters at once.
