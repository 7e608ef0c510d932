# A user's edit made a new folder pass for a used one

- **Found by.** The generated scripts, once their user resumed them on another machine: 5 of 200.
- **Showed.** She added a line to her notes during a step, and the same line to her notes in a new folder. A resume there was refused.
- **Cause.** A folder counted as used if it had anything that had changed during a step, whoever had changed it.
- **Fix.** What the script did not name is left to the record's hashes of the first files, which hide it from the script.
- **Test.** `test_a_new_folder_may_have_what_the_user_wrote_during_a_step`.
