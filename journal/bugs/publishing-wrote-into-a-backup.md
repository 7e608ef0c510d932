# Publishing wrote into a backup of hard links

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** The script replaced a table by a rename. Publishing appended to the old file, and so to the user's `cp -al` snapshot.
- **Cause.** A file was extended whenever the script's began with it.
- **Fix.** A file with other names is written into only if the script wrote into its own, which the inode and its time of birth tell.
- **Test.** `TestAFilesOtherNameGetsWhatTheScriptWritesIntoItAndNothingElse`.
