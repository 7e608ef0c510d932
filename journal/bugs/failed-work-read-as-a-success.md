# Failed Python work read as a success

- **Showed.** A killed script's session ended `succeeded`, as did one whose script raised `TimeoutError`. A Qiskit job in which no circuit ran read `DONE`.
- **Cause.** The session's program returned however it ended, and the job's status looked only for cancellation.
- **Fix.** A session succeeds only if its client closes it without an exception. A Qiskit job without any result is `ERROR`, and a session of its own fails. A `with` block's exception is logged.
- **Test.** `test_endings.py`.
- **Cost and limits.** A session cannot tell a dead script from one that never closes it, so both fail, with what `on_fault` says of a failed job. A script that calls `close` in a `finally` has said that all is well.
