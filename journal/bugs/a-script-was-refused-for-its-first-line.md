# A script was refused for its first line

**How it showed.** `reprise run` called a script "a program in another language" if it began with the shell lines that installers write to start Python, or had a name such as `scan.r`. One whose first expression held `"cells"` was "a notebook".

**Found by.** An independent tester (a model).

**Cause.** The check for notebooks and data went by a file's name and beginning alone.

**Fix.** A file with a line that begins with an import, a definition or `print(` is a script, unless it has a document's fenced code. The check is needed only for what Python would run without doing anything. Python itself refuses the rest.

**Test.** `TestOnlyAProgramIsPacked`.
