# A resume wiped out its skipped steps' rows

**How it showed.** A script wrote the header of `../scratch/table.csv`, and each step added a row. Its resume wrote the header again, skipped the saved steps, and succeeded with a table that lacked their rows. Every release did that.

**Found by.** An independent tester (a model).

**Cause.** A file outside the script's folders is taken to outlast a start, but the script itself ends that.

**Fix.** A step's entry says which outer files it changed, of those that the script had emptied, replaced or removed before the call. If this start has done so too, the step's work there is surely gone. It runs again, and keeps its saved result.
It does not if it also added to, or read and rewrote, another outer file, which would then change twice. The job's status then names the table. A log runs no step again.

**Rejected.** To put the rows back from the cache [was tried](../lines-in-other-folders.md), and repeated a step's additions without its removals.

**Test.** `test_a_table_that_the_script_begins_anew_gets_the_rows_of_its_saved_steps`, and the three after it.

**Cost and limits.** Such steps are computed again, and a row that does not repeat differs from the saved result. What their programs do to other outer files is not seen, and happens twice.
The rows are still lost if another program, or an earlier step that runs again, begins the file anew, or if the last release saved the steps.
