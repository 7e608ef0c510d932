# A runner restarted a script without end

**How it showed.** An independent tester (a model) restarted a runner whose script had a step that used `mkdtemp`. Each start saved a new result and then differed from the record: 42 starts in 25 s.

**Cause.** [A fix](a-resume-ran-saved-steps-on-later-files.md) made that step lose its saved result. Its new entry counted as progress, so the limit of five crashes never applied.

**Fix.** The step keeps its result, and an entry that only replaces another is no progress.

**Test.** `test_a_script_that_cannot_finish_fails_and_says_why`.

**Cost.** None.
