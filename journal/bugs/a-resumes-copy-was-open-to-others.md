# A resume's copy was open to others, and counted twice

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A file with an access list could be read by the whole group in the copy. Another job counted the data in the copy too.
- **Cause.** The copy had the modes without the lists, and lay in a plain folder among the user's files.
- **Fix.** It lies in a hidden folder that only the user can enter, and which scripts under `reprise run` do not list. The cache would hide it from all, but a script may prune that, and hard links may not reach it.
- **Test.** `TestAScriptInACopyCannotReachTheUsersFolder` and `test_a_resumes_copy_is_not_among_the_files_of_another_job`.
