# A figure on hold lost the shots behind it

A hold covered one job and its members. The jobs that it had waited for expired at the horizon, and so did the members that a retry had kept from the array before it.
The figure's evidence then proved only its last step, and `verify` still exited with 0.

A hold now goes on to its owner's earlier jobs, and `verify` fails on a file that lacks one. Ending a hold does not go on to them, since another figure may rest on the same jobs.

Tests: `test_a_hold_keeps_all_that_a_jobs_evidence_needs` and `test_one_file_proves_a_figure_back_to_its_shots`.
