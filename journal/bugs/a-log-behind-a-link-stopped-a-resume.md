# A log behind a link stopped a resume

**How it showed.** A script's `logs` was a link to a scratch disk. Its resume stopped at the first line that it logged. No release did that.

**Found by.** An independent tester (a model).

**Cause.** [A fix](../calls-with-other-effects.md#additions-that-a-resume-would-repeat) stopped a resume before it added again to any file behind a link, lest a table get its rows twice.

**Fix.** A log gets only a note, since what it tells does happen twice. That is a file which `logging` opens, or whose name or folder says so. If the script then reads it, the resume stops, so no result rests on repeated lines.
Any other outer file that may have lines twice is now named in the job's status, where a note on a terminal was easily missed.

**Test.** `test_a_log_behind_a_link_stops_no_resume`, `test_but_no_result_rests_on_its_repeated_lines`, `test_the_status_names_a_table_that_may_have_rows_twice`

**Limits.** A name is no proof. A table that is called a log gets its rows twice, with a note, and a log with another name still stops the resume.
