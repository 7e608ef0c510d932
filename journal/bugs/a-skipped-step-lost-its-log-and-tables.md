# A skipped step lost its log and its tables

- **Found by** an independent tester (a model).
- **How it showed.** Files lacked what skipped steps and helpers had written through `logging`, a redirected `print` or pyarrow.
- **Cause.** A step saw only the files that Python opened during it, or that its variables held.
- **Fix.** At first, hooks on open text files and on the writers of pyarrow and PyTorch. Now a step's files are [the difference between two listings](../script-folders.md), whoever's code wrote them.
- **Test.** `test_a_resume_has_what_steps_printed_logged_and_wrote_in_compiled_code`
- **Limit.** Other compiled code, and what a step's child processes log, are not seen.
