# A rerun differed by the folder in its error

**How it showed.** A notebook failed with a `SyntaxError`. Its rerun failed in the same way, but said that it had ended otherwise than the job.

**Found by.** An independent tester (a model).

**Cause.** That error names its file by the whole path, and a rerun has a folder of its own. Standard error was compared without the folder, but the final error was not.

**Fix.** Both are compared without it.

**Test.** `TestARerunComparesItsErrorButForTheScriptsFolder`.
