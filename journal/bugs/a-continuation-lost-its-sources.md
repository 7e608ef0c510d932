# A dependent's continuation lost its sources

**How it showed.** It had the results of earlier jobs in its arguments, but no `after`. So its evidence verified without them, a hold did not reach them, and their faults did not list it. With `--program`, a script's lost the results too.

**Found by.** An independent tester (a model).

**Cause.** A continuation's spec was built from a list of fields, and `after` would have made it wait for its results a second time.

**Fix.** The gateway adds `after` once it has found that the job is no plan, if the results are unchanged.

**Test.** `test_a_continuation_rests_on_the_jobs_whose_results_it_keeps`.

**Cost.** `verify` needs `--partial` if the continuation's exporter cannot read those jobs.
