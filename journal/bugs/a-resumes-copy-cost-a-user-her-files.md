# A resume's copy cost a user her files

- **Found by.** An independent tester (a model), before any release.
- **Showed.** A database that a notebook had open during a step went from 51 rows to 1. A file that an interrupted resume had moved into its folder was nowhere after the next.
- **Cause.** To create a file where nothing is seemed harmless, but SQLite played the restored write-ahead log into the later database. And each resume deleted the copy before it, as if all there could be made again.
- **Fix.** A file that the script did not name takes a free name only if its step ran a program, and a database's sidecar never does. An earlier copy keeps what its script wrote, less what the user's folder has in the end. The command names both.
- **Test.** `TestAnothersFileThatHasGoneDoesNotComeBack` and `TestWhatOnlyAnInterruptedResumeHasIsKept`.
