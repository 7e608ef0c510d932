# A test of searches failed once in CI

- **Showed.** `test_a_study_is_found_and_compared` failed, and CI refused a landing. Only the start and the end of the log were kept, and they did not have the failed line.
- **Found by.** CI.
- **Cause.** Not known. It passed 162 times of 162 on three busy cores. Reading gives two ways to fail by chance. Its jobs book one second, and it expects each command to succeed, which a stall of that length prevents. And it shared its cluster with whichever files had been dealt to the same process before it.
- **Fix.** Both ways are closed: the jobs book 30 s, which they give back when they end, and each file of tests has its own cluster, for about 3 s a file. No assertion changed. `.ci/run` now repeats the failed lines at the end of its output, so that a next failure can be traced.
- **Test.** None, as it was not reproduced.
