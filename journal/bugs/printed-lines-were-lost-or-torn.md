# Printed lines were lost or torn

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** The log lacked what a helper's subprocess printed, new lines that differed from old ones only in numbers, and short lines after 8 MiB. A step tore a line apart.
- **Cause.** Unmarked output was the main strand's, lines were known again by their shape, each cost 68 bytes more than its text, and each strand kept its own unfinished line.
- **Fix.** The host follows the main thread through its steps. After a strand's last request, a line is known again only if it is equal, but for readings of the clock.
- **Limit.** Lines before a strand's last recorded request are taken to be logged.
- **Test.** `transcript_test.go`, and `test_script_steps.py`.
