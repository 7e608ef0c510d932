# Six tests failed in one busy run

**This is open, and untraced.** The tests are unchanged, and passed in the two full runs before.

**How it showed.** In a full run of the checks at a4640854:

| Test | Failure |
|---|---|
| Four in `internal/history/archive/restore` | Their clusters, all in one process, found no majority for a minute. Even dials on loopback timed out, and leaders kept handing over. |
| `TestAJobInADeadLaneIsNotCalledRunning` | In the same minute, `status` said `starting`, but `jobs` said `running`. |
| `test_a_command_longer_than_the_rest_of_its_booking_spends_nothing` | Not examined |

**Suspects.** Eight packages, three of Python's clusters and the compilers shared 32 cores. A storm of elections in a starved process is not ruled out.
By reading, a gateway whose question about silent lanes times out uses its old answer, and so can call such a job running. That is a wrong answer, and is not fixed.

**Changed since.** `scripts/test` counts Python's three processes in its four cores for each cluster. That mends neither suspect in the product.
