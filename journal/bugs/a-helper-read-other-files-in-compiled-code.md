# A helper read other files in compiled code

**How it showed.** A mapped call read a file through C. It had other content on the helper's runner, and the script took the helper's result.

**Cause.** Only Python's reads are seen, and compared.

**Fix.** A map gets helpers only if its script is in a runner's sandbox. A helper must be in one too, and hash the same files in its working and temporary folders when the map begins. A log with times in it therefore costs a script its helpers, and `anywhere=True` gives them back.

**Limits.** The runners' system folders are taken to be alike. So is a file that one call writes, and another reads in compiled code.

**Test.** `test_a_helpers_call_counts_in_full_and_only_if_it_had_the_scripts_files`, `test_a_map_outside_a_sandbox_gets_no_helpers_unasked`.
