# Qiskit conditions took the wrong branch where a literal gave the width

**How it showed.** `a == ~5` was false for a three-bit `a` of 2, and a `switch` on a register of 70 bits took `case 0` for 2^65.

**Found by.** A tester of the second release.

**Cause.** Qiskit's exporter writes literals and implicit casts without their widths, and passes a switch's value through a plain `int`.

**Fix.** Each operation on unsigned integers is wrapped in explicit casts before the export, and a switch's variable is made as wide as its value.

**Tests.** `test_generated_conditions_take_qiskits_branch` compares 400 generated expressions with Qiskit's rule, and `test_a_switch_sees_all_of_a_wide_register`.

**What failed.** Casting only the operations that can overflow left `(1 ^ bit) | 4` wrong, which the generated test found.
