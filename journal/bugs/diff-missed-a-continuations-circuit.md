# `diff` missed a continuation's changed circuit

**How it showed.** A continuation sent another circuit, which gave the same counts. `diff` found no difference.

**Found by.** An independent tester (a model).

**Cause.** A borrowed command has another record than a sent one, so commands were left out whenever either job was a continuation.

**Fix.** Each command is compared by its fingerprint, in the thread of the process that gets its outcome.

**Test.** `test_diff_sees_that_a_continuation_sent_another_circuit`.
