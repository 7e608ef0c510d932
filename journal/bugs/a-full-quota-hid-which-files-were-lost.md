# A full quota hid which of a cancelled script's files were lost

- **Found by.** The developers, who listed it as a known limit.
- **Showed.** If the owner had no room even for the list of the files that a cancelled script had left, none was named.
- **Cause.** The list counted against `files_mib` like any file.
- **Fix.** Such lists may take a researcher 64 MiB beyond the quota. Any other file is refused before its pieces are sent.
- **Test.** `TestTheListOfWhatAScriptLeftIsTakenBeyondTheQuota`.
