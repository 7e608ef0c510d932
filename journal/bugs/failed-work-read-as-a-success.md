# Failed Python work read as a success

- **Showed.** A killed script's session ended `succeeded`, as did one whose script raised `TimeoutError`. A Qiskit job in which no circuit ran read `DONE`.
- **Cause.** The session's program returned however it ended, and the job's status looked only for cancellation.
- **Fix.** A session succeeds only if its client closes it, or exits, without an exception. A Qiskit job without any result is `ERROR`, and a session of its own fails. A `with` block's exception is logged.
- **Test.** `test_endings.py`.
- **Sessions left open.** At first every one failed, so a script that only booked time for another raised a fault, and under `abort_owner` ended its group. Closing at exit would break `attach` and such bookings. So at exit Python tells each open session whether an exception ended the script, and the session goes by that when it expires. Any later request voids the word.
- **A failing exit status.** A script that left its session open and ended with `sys.exit(1)` read `succeeded`, since Python shows its exit handlers no `SystemExit`. The rule now is to report only what the interpreter itself shows. CPython gets the exit status by reading the exception's `code` once no frame is left, so the package watches that attribute. This works on 3.11 to 3.13, and costs nothing until a script exits. On 3.11, `sys.exit` makes no exception object unless something catches it, so a wrapper catches it and raises it again. An exit with status 0 also closes a `with` block's session, which it used to cancel.
- **What failed.** `sys.monitoring` needs Python 3.12 and a free tool id, and runs for every exception that leaves a frame. Its stand-in, a wrapper of `sys.exit`, had to guess: `exit()` and `raise SystemExit(0)` read as failures, and a script that caught a `sys.exit(0)` and then raised `SystemExit(1)` read as a success. A subclass of `SystemExit` would miss a plain `raise`. `sys.settrace` would slow the whole script and displace debuggers.
- **Limits.** A script that is killed or calls `os._exit`, a `multiprocessing` child, and on 3.11 an exit through another module's earlier `from sys import exit`, all say nothing. Their session fails because nobody closed it, and its error says that the script's ending is not known. `close` in a `finally` logs the exception that led there (`test_a_close_in_a_finally_does_not_hide_an_exception`). Only the source tells a `finally` from an `except`, so this needs the script's file. `reprise run` has none of these limits, since it sees the process's real status.
