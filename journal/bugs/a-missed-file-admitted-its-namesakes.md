# A missed file admitted its namesakes

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A resume missed `reference/results.csv`. The next was given the crash's own `results.csv` too, and doubled its rows.
- **Cause.** The error was searched for each file's last name.
- **Fix.** The error's whole path must match. If only its end does, the job's own files are left out.
- **Test.** `TestOnlyTheFileThatAScriptMissedIsAdmitted`.
