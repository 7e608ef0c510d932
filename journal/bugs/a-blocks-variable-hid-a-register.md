# A Qiskit block's variable hid a register of the same name

**How it showed.** In a loop over `Parameter("m")`, `if_test((m, 1))` on a register `m` read the loop's variable, and took the other branch.

**Found by.** A tester, on the running system.

**Cause.** Qiskit's exporter lets an inner name hide an outer one.

**Fix.** Every variable and register is [given a name of its own](../circuits-carry-no-names.md).

**Test.** `test_a_blocks_variable_hides_no_register`.
