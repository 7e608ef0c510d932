# One bad circuit failed its whole list

**How it showed.** A vendor refused a list for one long circuit. 63 sound ones failed too, and one of 9 gates was told that it had 72.

**Found by.** Two independent testers (models).

**Cause.** Any exception of `backend.run` went to every circuit, as its own error.

**A first fix was worse.** It halved a list whose exception looked like a refusal, by its class and later by its words. A service that took each job and answered 504, which its library raised as a plain `QiskitError`, was given one circuit five times.
So would be a backend that submits a list's circuits one by one, and objects to the last. Qiskit has no way to say that nothing was submitted.

**Fix.** What was given to `backend.run` may have run, and is never given again. If a list fails, each circuit is told that its job failed, and may have run it. So the kit keeps doubtful circuits out of lists beforehand, where a wrong judgement costs only time.
A circuit runs alone until the backend has run all of its operations, and a circuit of two thirds its length.

| Rejected | Why |
|---|---|
| Judge the exception | Above. |
| End the list's commands as timeouts, so that sessions send them again singly | It would save every sound circuit. But one that had run would run again under a new id, unasked. |
| The circuits of a list measure the same qubits | An independent tester (a model) had a calibration of 120 sound circuits run as 120 jobs. |
| After a failed list, none is larger than one that has run | A chance failure looks the same. After one, that tester's device took no list again. |
| No lists unless the provider asks | It is right in every case, but each circuit then waits in the vendor's queue by itself. `together=1` does that. |

**Tests.** `test_no_circuit_of_a_list_comes_again_whatever_the_backend_raises`, `test_a_circuit_that_is_unlike_those_that_have_run_shares_no_job`, `test_lists_are_as_large_after_one_has_failed`, `test_circuits_that_measure_different_qubits_share_a_job`.

**What remains.** A list that is refused for its total size, for its mix of circuits, or for a circuit that looks like the others, fails whole: `test_a_list_that_is_too_large_for_its_vendor_fails_no_circuit`.

**Cost.** A few more vendor's jobs after each start of the kit.
