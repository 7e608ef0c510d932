# Publishing undid the user's changes

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** With exit 0, a resume undid a file that she had moved in, her modes, a row from a job in a subfolder, and an edit after an unconfirmed end. After a script's `chmod -R` it set her notes back, and it brought back a large file that she had deleted.
- **Cause.** Any new time of change counted as the script's writing, any old time of modification as the crash's, and a name stayed the job's for ever once it had been published.
- **Fix.** [A merge](../publishing.md#the-merge) compares contents and modes three ways.
- **Test.** Those in `merge_test.go`, such as `TestAFileThatTheUserMovesInAfterTheCrashStays`, `TestModesThatTheUserHasSetStay`, `TestANewModeDoesNotSetAFilesContentBack` and `TestAnEditAfterAPublicationStays`.
