# A helper's `set_result` was dropped

**How it showed.** A job whose mapped calls set its result succeeded with an earlier one, if a helper computed the last call.

**Cause.** The script's host logged the helper's request, but only a request that came from the script itself set the result.

**Fix.** The host hears it too. If the cluster refuses a file that a helper's call saved, the script makes the call itself, and so gets the refusal. Emitted values were right, and `tag` is refused in a mapped call wherever it runs.

**Test.** `test_a_helpers_call_counts_in_full_and_only_if_it_had_the_scripts_files`.
