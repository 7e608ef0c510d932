# A vendor's results went to the wrong circuits, and lost their order

**How it showed.** A backend left one circuit out of a job's results, and the next twelve got their neighbours' shots as successes. Another returned every shot in order but declared no `memory` option, and the kit shuffled its counts, which hid a drift.

**Found by.** An independent tester (a model), with stand-ins that follow vendors' packages.

**Cause.** Results were taken by position, and `memory` was read only if the kit had asked for it.

**Fix.** `qiskit/vendor_results.py`. Order decides only if the number of results is right and no name contradicts it. Otherwise a command gets the one result that has its id, or an error. Shots are read from `memory` whenever it is whole.
Names alone were rejected, since Qiskit does not promise that a backend keeps them.

**Tests.** `test_no_circuit_gets_anothers_result`, `test_a_single_circuit_gets_no_result_that_names_another`, `test_shots_keep_their_order_though_the_backend_has_no_option_for_that`.

**Cost.** A backend that gives a list's results in a way that cannot be matched loses that list, and then gets single circuits. One that both renames and reorders them cannot be caught.
