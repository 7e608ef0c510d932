# One failed circuit hid a Cirq batch

**How it showed.** `run_batch` and `retrieve` raised for the one circuit, so the others' paid results could not be read.

**Found by.** An independent tester (a model).

**Cause.** Both stopped at the first error.

**Fix.** `retrieve(batch, partial=True)` returns what finished, and the error says so.

**Test.** `test_a_failed_circuit_leaves_the_rest_of_its_batch_readable`.
