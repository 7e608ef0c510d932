# A segment was archived without its file

- **Showed.** By reading. The archiver asked every node for the files of a segment's time, and passed over any that was silent for a second, however many those were.
  One that had missed a file then archived the log that names it. Until `keep_local` had passed, a restore would have lacked that file.
- **Fix.** The segment waits until so many holders have answered that each majority has one of them.
- **Test.** `TestAHolderThatMayHaveMissedAFileArchivesNoSegmentAlone`.
