# A job used inputs that it had not recorded

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A job succeeded on an edited input, or on a file that had arrived in an input folder before its resume. A rerun read today's file through an absolute argument, and a solver lost its executable bit.
- **Cause.** The user's files were checked once, and only for the recorded ones. Only an argument equal to an input's path was rewritten.
- **Fix.** Inputs are checked before each step is recorded, and at the end. A folder with more files means a copy. Arguments within inputs are rewritten, and the bit is recorded.
- **Limit.** A file that arrives in an input folder while the script runs is not noticed.
- **Test.** `test_script_inputs.py`.
