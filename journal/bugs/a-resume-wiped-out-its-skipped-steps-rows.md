# A resume wiped out its skipped steps' rows

**An open bug.** A script wrote the header of `../scratch/table.csv`, and each step added a row. Its resume wrote the header again, skipped the saved steps, and succeeded with a table that lacked their rows. Every release did that.

**Found by.** An independent tester (a model).

**Cause.** A file outside the script's folders is taken to outlast a start, but the script itself ends that.

**Tried, and taken out.** [A step ran again](../experiments/renewed-outer-tables.patch) if it had written to an outer file that this start had emptied, replaced or removed, unless it also seemed to build on another outer file.

**Why it failed.** The second call finds the other outer files as later steps left them, and those steps are skipped. An independent tester (a model) got these jobs to succeed with no warning.

| The step also | Outcome |
|---|---|
| Overwrites a model that a later step polishes | The later work was destroyed. |
| Inserts into an SQLite database in WAL mode, or adds to `log_likelihood.csv` | 6 rows for 3 |
| Reads weights that another step rewrites | False rows |
| Reads an input that a later step removes | The call failed unseen, and the rows were still lost. |

Without the mechanism the table lacks rows, but none is false and the other files are right. To put the rows back from the cache [failed too](../lines-in-other-folders.md).

**Test.** `test_a_table_that_the_script_begins_anew_gets_the_rows_of_its_saved_steps` is marked.
