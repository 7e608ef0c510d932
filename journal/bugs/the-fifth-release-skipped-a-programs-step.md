# The fifth release skipped a program's step

**How it showed.** CI resumed, with the fifth release's client, a job whose step had run a program. The program's file was missing. No release had this.

**Cause.** [A fix](a-steps-entry-held-the-users-token.md) caused it. The change that stands for such files had no name, and that client runs a step again only if it can name a file that is lacking.

**Fix.** The change is named `.` in the list that this client reads.

**Test.** `TestScriptsThatWriteFilesResumeAcrossTheFifthRelease`.

**Cost.** None.
