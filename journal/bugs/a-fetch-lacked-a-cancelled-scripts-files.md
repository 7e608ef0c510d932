# A fetch lacked a cancelled script's files

**How it showed.** A reviewer (a model) read that `reprise files --out` could fetch some of a cancelled script's files, or none, and exit with 0.

**Cause.** The gateway dropped the errors of its question about the runner, and of reading the runner's list.

**Fix.** Either makes the summary `unavailable`, unless the script never began, or its log has its end and so all its files.

**Test.** `test_a_cancelled_scripts_outputs_are_listed_in_full_or_not_at_all`.

**Cost.** While a node is down, a script that ended without leaving a list has no summary, since nothing can say that there is none.
