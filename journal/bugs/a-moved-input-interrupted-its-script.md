# A script that moved its input was interrupted

- **Found by** an independent tester (a model), before any release had it.
- **How it showed.** A script ran `mv` or `gzip` on an input, and was told that the input had changed.
- **Cause.** Only a few shapes of command line counted as the script's own change.
- **Fix.** An input that the script has named to a program may be missing.
- **Test.** `test_a_scripts_program_may_move_or_pack_its_inputs`
- **Limit.** Other content under its name still interrupts the job, as it may be the user's edit.
