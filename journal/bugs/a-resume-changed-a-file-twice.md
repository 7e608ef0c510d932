# A resume changed a file twice

- **Found by.** An independent tester (a model).
- **Showed.** After a resume in the same folder, a job succeeded with doubled rows or a wrong sum, or failed on its own `mkdir`.
- **Cause.** Code that ran again found the files as they were at the crash, and nothing compared them with what it had found before.
- **Fix.** The record [marks what a script builds on](../same-work.md#changes-that-come-twice), and the resume stops before it uses such a file. A finished step that repeats its changes of variables has its own second write dropped.
- **Test.** `test_script_writes.py`, and the differential test, whose scripts append to files that they never make anew.
- **Cost.** A round trip to the journal for each file that a step appends to, and an audit hook in every `reprise run`. A script that rewrites a table with new timings stops too.
