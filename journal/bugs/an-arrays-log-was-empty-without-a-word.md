# An array's log was empty without a word

**How it showed.** `reprise logs ARRAY` printed nothing.

**Found by.** An independent tester (a model).

**Cause.** An array runs nothing itself.

**Fix.** For any job that has never run, the command says why on standard error, and for an array how to list its members.

**Test.** `test_a_table_has_a_large_results_values_and_an_array_exports_none`
