# Folds of iswap had too much noise

**How it showed.** Level 2 stated the factors 1, 3 and 5, ran 1, 6 and 11, and gave ⟨ZZ⟩ = 1.195.

**Found by.** An independent tester (a model).

**Cause.** A device makes the inverse of some of its gates from several.

**Fix.** Such a gate is inverted by gates on single qubits around it.

**Test.** `test_a_fold_has_as_many_native_gates_as_its_factor`, for every standard gate on two qubits.
