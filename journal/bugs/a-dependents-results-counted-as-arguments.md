# A dependent's results counted as its arguments

**How it showed.** A dependent with 1 to 4 MiB of results could not be continued, or rerun with `--arg`: "the size of args_json".

**Found by.** An independent tester (a model).

**Cause.** The results end its arguments, and the limit of 1 MiB on what a caller gives was applied to the whole.

**Fix.** A rerun, and a continuation that takes over the very results, have that much more room.

**Rejected.** Passing results by reference would change the stored submission, and so wait for new semantics.

**Test.** `TestADependentOfLargeResultsIsContinued`, `test_a_script_with_large_results_is_continued`
