# A step's entry held the user's token

**How it showed.** An independent tester (a model) renewed `.env` while a step ran. The job's log had the file's name and hash, or the token itself if a program had once been given the file.

**Cause.** Every change of the folders during a step went into its entry, and a file that any program had been given counted as the script's.

**Fix.** The entry has only what Python wrote, or what a program of that step created or was told to write. All else is in the user's cache, under a random name. [Why](../calls-with-other-effects.md).

**Test.** `test_a_steps_entry_has_nothing_of_a_file_that_another_program_changed`.

**Cost.** Without that cache, a step with such changes runs again, and a moved folder is no longer recognised by what compiled code wrote.
