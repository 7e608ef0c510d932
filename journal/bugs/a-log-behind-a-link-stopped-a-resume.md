# A log behind a link stopped a resume

**An open bug.** A script's `logs` was a link to a scratch disk. Its resume stopped at the first line that it logged. No release did that.

**Found by.** An independent tester (a model).

**Cause.** [A fix](../calls-with-other-effects.md#additions-that-a-resume-would-repeat) stopped a resume before it added again to any file behind a link, lest a table get its rows twice.

**Tried, and taken out.** [A log got only a note](../experiments/logs-behind-links.patch). That was a file which `logging` opened, or whose name or folder said so. If the script then read it, the resume stopped.

**Why it failed.** An independent tester (a model) got jobs that succeeded with 6 lines for 3, and no warning in their status. One counted `out/log_likelihood.csv` with `wc`, and one renamed `out/fit.log` before it read it.
A name does not tell a log from a table, and not every reader can be seen. A stop is better than a wrong result.

**What stays.** The job's status names each outer file for which a resume notes that lines may repeat, whatever its name.

**Test.** `test_a_log_behind_a_link_stops_no_resume` is marked. `test_no_result_rests_on_the_repeated_lines_of_a_log_behind_a_link` and `test_the_status_names_a_table_that_may_have_rows_twice` pass.
