# `diff` ignored a continuation's replies

**How it showed.** A continuation that answered the same message differently showed no difference.

**Found by.** An independent tester (a model).

**Cause.** Only the records of processes were compared, and a reply belongs to none.

**Fix.** Replies are compared as for any other jobs.

**Test.** `test_diff_sees_that_a_continuation_gave_another_reply`.
