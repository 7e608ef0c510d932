# Failed Python work read as a success

- **Showed.** A killed script's session ended `succeeded`, as did one whose script raised `TimeoutError`. A Qiskit job in which no circuit ran read `DONE`.
- **Cause.** The session's program returned however it ended, and the job's status looked only for cancellation.
- **Fix.** A session succeeds only if its client closes it, or exits, without an exception. A Qiskit job without any result is `ERROR`, and a session of its own fails. A `with` block's exception is logged.
- **Test.** `test_endings.py`.
- **Sessions left open.** At first every one failed, so a script that only booked time for another raised a fault, and under `abort_owner` ended its group. Closing at exit would break `attach` and such bookings. So at exit Python tells each open session whether an exception ended the script, and the session goes by that when it expires. Any later request voids the word.
- **Limits.** A script that calls `close` in a `finally`, or catches its error and calls `sys.exit(1)`, has said that all is well: Python shows its exit handlers no exit code. A `multiprocessing` child says nothing, so a session that only such a child used must be closed.
