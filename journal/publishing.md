# Publishing a resume's files

A resume in [a private copy](script-folders.md) ends by bringing its changes back. The first version of that guessed from times and names, and a tester lost a project, a database's rows and several edits to it. Three rules replace the guesses.

## One way to change a user's folder

`userfolder.go` has every write, rename and removal, and a test reads the package's other files for such calls. It follows no link below the folder. A file loses its name only to `replaced-*`, and its bytes only after a synced copy is there.
A private copy counts as the user's too, since a script may move a file's only version into it. So it is discarded file by file, each once its bytes are shown to be elsewhere.

## One owner

The cache has the number of the latest start. That start writes to a named pipe on which the leader of each earlier script's process group waits, which ends the script even if its command is paused.
Every start looks at the number ten times a second, and before each file that it publishes. Before publishing it also has the job confirm its turn, for a start on a machine with another cache. One of those that is cut off [hears through the folder](bugs/a-cut-off-start-with-another-cache-wrote-on.md).

- **A lock that the later start waits for** would hang behind a paused command. Only publishing takes one, and the wait for it ends after 10 s with an error.
- **Signals to a recorded process id** may hit another process on a shared home folder. A pipe works only on its own machine, and only while its reader lives.

## The merge

`merge.go` compares each name as first found, as the script left it, and as the user's folder has it. It changes nothing.

| The script | The user's folder | Result |
|---|---|---|
| Did not write it, or only set its mode | Anything | The content stays. |
| Changed it | Has the first content, or a beginning of the script's | The script's |
| Changed it | Has what an earlier start left | The script's, and the other is set aside |
| Changed it | Has anything else | Both stay, and the command fails. |
| Wrote the first content again | Has another's | Hers |

Modes are merged apart from contents. A new file's first mode is what the umask gives.

Contents cannot tell the third row from the fourth: a killed script leaves no list of what it had written. Calling every such file a conflict would fail each script that rewrites a checkpoint.
So times still decide that one question, and either answer keeps both versions. A version is the job's only if it was written and got its name while the job ran, and no other job in a folder around or in this one named it.
A program other than Reprise that rewrites the job's own file before the crash is therefore not seen, and its version is the one set aside.
