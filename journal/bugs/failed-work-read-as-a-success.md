# Failed Python work read as a success

- **Showed.** A killed script's session ended `succeeded`, as did one whose script raised `TimeoutError`. A Qiskit job in which no circuit ran read `DONE`.
- **Cause.** The session's program returned however it ended, and the job's status looked only for cancellation.
- **Fix.** A session succeeds only if its client closes it, or exits, without an exception. A Qiskit job without any result is `ERROR`, and a session of its own fails. A `with` block's exception is logged.
- **Test.** `test_endings.py`.
- **Sessions left open.** At first every one failed, so a script that only booked time for another raised a fault, and under `abort_owner` ended its group. Closing at exit would break `attach` and such bookings. So at exit Python tells each open session whether an exception ended the script, and the session goes by that when it expires. Any later request voids the word.
- **A failing exit status.** A script that left its session open and ended with `sys.exit(1)` read `succeeded`, since Python shows its exit handlers no `SystemExit`. Now `sys.monitoring` reports one that leaves the main thread's outermost frame. Python 3.11 lacks that, so there the frame's last instruction shows whether it returned, and a wrapper of `sys.exit` gives the status. The wrapper alone would miss `raise SystemExit(1)` and count an exit that was caught. `sys.settrace` would slow the whole script and displace debuggers.
- **Limits.** On 3.11, or with no tool id free, an unknown status counts as a failure, as after `raise SystemExit(0)`. There, a top-level statement that catches a `sys.exit(0)` and then raises a `SystemExit` of its own is judged by the first. A script that calls `close` in a `finally` has said that all is well. A `multiprocessing` child says nothing, so a session that only such a child used must be closed.
