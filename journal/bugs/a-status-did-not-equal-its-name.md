# A status did not equal its name

**How it showed.** `job.status() == "DONE"` was false for a finished primitive, so a loop written for IBM's jobs never ended.

**Found by.** An independent tester (a model).

**Cause.** IBM's jobs give a string, and Qiskit's a member of `JobStatus`.

**Fix.** Importing `reprise.qiskit` makes each member equal its name. A string that equals the member was the other way, and would have left Qiskit's class alone. But `while job.status() is not JobStatus.DONE` works today, and would then never end. Members already hash as their names, so sets of either work.

**Test.** `test_a_status_equals_its_name_and_no_other`, and the next.

**Cost.** Other providers' statuses in the same process equal their names too. A status still has none of a string's methods.
