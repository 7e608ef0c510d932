# A file outside the folders was read unnamed

- **Showed.** A script read `../data/run1`, or had compiled code or a program read a file whose name it had computed. The record lacked the file, and nothing said so.
- **Cause.** Only the script's two folders counted, and beyond Python's own opens, only names that the source spells out.
- **Fix.** [Seeing what is read](../kept-files.md#seeing-what-is-read).
- **Tests.** `test_a_data_file_outside_the_folders_is_named_and_a_packages_is_not`, `test_a_file_that_the_record_lacks_is_named_at_once_and_not_recorded`.
- **Limit.** [Who read a file](../limits.md#who-read-a-file).
