# The kit relied on what Qiskit leaves open

**How it showed.**

| The backend | What happened |
|---|---|
| Its `status()` is a bool, or `status` is a value. | The device never came up. |
| Its `max_circuits` is not implemented. | The provider crashed. |
| Its job becomes final only inside `result()`. | The result was never fetched, and the device stayed down. |
| It fetches its `target`, and one fetch times out. | A sound job was cancelled. |

**Found by.** An independent tester (a model), with stand-ins that follow vendors' packages.

**Cause.** The kit took IBM's habits for Qiskit's promises, and repeated only a failed call of `status()`.

**Fix.** What is optional may be missing or of any shape. Every request that changes nothing is repeated for 10 s. A job that has not ended after a second is also asked for its result, on another thread.
That call may be what runs the job, so it is repeated only if it failed, or is still out a second after the job is final.

**Tests.** In `test_served_backends.py`: `test_a_backend_is_served_whatever_it_makes_of_what_is_optional`, `test_a_job_that_ends_only_in_its_result_is_asked_for_that_once`, `test_a_failed_fetch_of_the_target_fails_neither_a_check_nor_a_command`.

**Cost.** A job of over a second may be polled by the vendor's own `result()` as well as by the kit, and its result may come up to a second later. Fetching at once was rejected, as quick jobs would pay that too.

**A bug that this fix caused.** The kit first took any result for the job's end. The case of an earlier bug, whose job gives a result while it says that it runs, then had two jobs on one device again. Now a result ends the wait only if the job, asked once more, does not deny it: `test_a_job_keeps_its_device_while_it_says_that_it_runs_though_it_gives_a_result`.

An independent tester (a model) found that one too, and a second. Once a job was done, the kit gave the fetch that it had begun a second to finish. Qiskit's own `result()` looks only every five seconds, so each job idled its device for a second, and one that ended in its window's last second was lost. That wait is now 20 ms: `test_a_finished_job_is_fetched_without_waiting_for_a_fetch_that_sleeps`.
