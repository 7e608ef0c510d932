# A program's output was dropped in silence

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A step's program wrote a file, and another job overwrote it. The resume exited with 0, and its version was nowhere.
- **Cause.** What Python has not named may be the user's, so it was published only to a free name.
- **Fix.** If the two differ, the job's version is kept and named. The command fails if the step ran a program, or another job has run there since.
- **Test.** `TestAProgramsFileThatAnotherHasOverwrittenIsKeptAndNamed`.
- **Cost.** If the user rewrites a file during a step that runs a program, and again later, the command exits with 1, as it cannot tell whose the first version was.
