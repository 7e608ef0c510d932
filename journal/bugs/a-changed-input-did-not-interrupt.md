# A changed input did not interrupt

**How it showed.** An independent tester (a model) changed an input that the script had opened with `sqlite3`, or changed one and back. The job succeeded with a value that its recorded input does not give.

**Cause.** To connect counted as the script's own change, which ends the watch. Inputs were looked at only after steps and at the end.

**Fix.** A database is watched until a statement that may write is prepared. An input is also looked at whenever Python opens it, and twice a second. To interrupt at any new time would be simpler, but would stop a job for a `touch`.

**Test.** `test_a_change_of_an_input_interrupts_the_job_though_it_is_undone`, `test_a_database_is_watched_until_the_script_changes_it`.

**Cost.** A round trip for each open of an input. A change of under half a second that only compiled code reads is unseen. The fix at first [interrupted some of a script's own writes](a-scripts-own-backup-interrupted-it.md).
