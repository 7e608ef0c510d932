# A helper's call built on a rejected one

- **Found by** an independent tester (a model), and by the test of agreement.
- **How it showed.** Mapped calls that started from the previous call's file, or renamed it, gave other results with a free runner.
- **Cause.** A helper never compared a file that any of its calls had opened for writing, nor one that it renamed.
- **Fix.** Only a file that the same call has made anew goes uncompared.
- **Test.** `test_a_helpers_call_is_not_used_if_it_read_another_calls_file`
- **Limit.** Such calls gain nothing from helpers.
