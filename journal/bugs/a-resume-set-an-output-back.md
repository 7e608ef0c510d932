# A resume set an output back

- **Found by.** Reading the code, and then a running cluster.
- **Showed.** While a resume caught up, the job's checkpoint was an older one. After two crashes, a skipped step could leave the save of its unfinished start.
- **Cause.** Each save with other content was logged at once, and a skipped step took the last of all its starts' saves.
- **Fix.** A save is held while the record has a later one. A step's last saves are settled when it ends, as the script's are.
- **Test.** `test_script_files.py` and `test_script_outputs.py`.
