# A sweep gave the gates in a block one point's value

**How it showed.** A `Sampler` over three angles, with a gate that is not standard inside an `if_test`, ran every point with the same angle, and reported success.

**Found by.** The author of the fix for [a loop's angles](a-loops-angles-were-misprinted.md), whose test of nested loops failed.

**Cause.** Qiskit 2.5.2 shares such a gate among all copies of a circuit, even deep ones, and `assign_parameters` changes it in place.

**Fix.** The primitives, and a loop that is written out, bind a copy that has gates of its own. A circuit that the user bound is refused if its gate holds another copy's value.

**Tests.** `test_each_point_of_a_sweep_binds_the_gates_in_its_blocks`, `test_a_copy_runs_with_its_own_value_or_is_refused`.

**Cost.** One more copy of a circuit with blocks, for each point.

**Limits.** If the user binds such a circuit twice, Qiskit may leave the last copy with the new value and the first's definition. That copy is then another circuit before it comes here.
