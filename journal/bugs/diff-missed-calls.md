# `diff` did not see what a job sent to a service

**How it showed.** Two jobs stored different values and got the same answer: "No difference in 5 records".

**Found by.** A tester of the second release.

**Cause.** Crossings were left out, since their messages count where they arrive. A call arrives in another job.

**Fix.** A job with links or a service is replayed, and its calls and answers are compared by content, for each part and in any order.

**Test.** `TestDiffSeesWhatIsSentToAService`.

**Cost.** One replay of each such job. Past 524,288 calls the comparison says that it is not complete.
