# One bad circuit failed its whole list

**How it showed.** A vendor refused a list for one long circuit. 63 sound ones failed too, and one of 9 gates was told that it had 72.

**Found by.** Two independent testers (models).

**Cause.** Any exception of `backend.run` went to every circuit, as its own error.

**Fix.** A list that was refused is reported as not run, so the kit halves it until the bad circuit fails alone. After any other failure each circuit is told that its job failed, and may have run it.

Qiskit does not say which exceptions mean that nothing was submitted, so `qiskit/vendor_errors.py` judges. A refusal is a `ValueError`, `TypeError`, `NotImplementedError` or `QiskitError`, an HTTP status of 4xx, or a class named for validation. It is none if it is a `JobError`, or if any of its causes is a fault of transport, by its class or by its words.
The words came later. An independent tester (a model) had a service take each job and answer 504, which its library raised as a plain `QiskitError`. One circuit was then submitted five times. A library that hides such a failure in other words can still do that.

| Rejected | Why |
|---|---|
| Every exception of `run` is a refusal | A connection that breaks after the request would have the list run and paid for twice. |
| All but Python's own `ConnectionError` and `TimeoutError` | HTTP libraries have their own. That mistake also lost results whose fetch failed once, and is fixed there too. |
| Divide a job that was accepted and then failed | Some of it may have run. |

**Tests.** `test_a_list_comes_again_only_if_the_backend_objected_to_it`, `test_a_result_is_fetched_again_after_any_librarys_timeout`.

**Cost.** `backend.run` can see a refused circuit several times. A backend that runs part of a list inside `run`, and then raises what looks like a refusal, has that part run again. It needs `together=1`.
