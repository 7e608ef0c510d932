# A test of searches failed once in CI

- **Showed.** `test_a_study_is_found_and_compared` failed, and CI refused a landing. Only the start and the end of the log were kept, and they did not have the failed line.
- **Found by.** CI.
- **Cause.** Its jobs booked one second, and it expects each command to succeed, which a stall of that length prevents. Busy cores do not show that: it passed 162 times of 162 on three. Pausing random nodes for up to 2.5 s does. It then failed 5 times in 40, always as the search for `result.fit.ok == True` rightly passed over a job that had lost its window. Without CI's line we cannot prove that this was its failure, but no other has been seen. It also shared its cluster with whichever files had been dealt to the same process before it.
- **Fix.** Both ways are closed: the jobs book 30 s, which they give back when they end, and each file of tests has its own cluster, for about 3 s a file. No assertion changed. `.ci/run` now repeats the failed lines at the end of its output, so that a next failure can be traced.
- **Test.** The same test, which now passes 100 runs of 100 under such pauses.
