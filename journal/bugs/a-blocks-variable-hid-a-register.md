# A Qiskit block's variable hid a register of the same name

**How it showed.** In a loop over `Parameter("m")`, `if_test((m, 1))` on a register `m` read the loop's variable, and took the other branch.

**Found by.** A tester, on the running system.

**Cause.** Qiskit's exporter lets an inner name hide an outer one.

**Fix.** Such a circuit is refused, with the name to change.

**Test.** `test_a_blocks_variable_hides_no_register`.

**Cost.** A block that was given that register's bits and never used them is refused too.
