# Reprise took its own reading of a file for the script's

**How it showed.** `reprise run` once warned that a script had read several files of the nodes of a cluster, which lay in its folder. It names no file. Six tries in which another process read, opened, replaced or made files [did not repeat it](../promise-check-11.md).

**Found by.** Listing every place where the script's own process opens a file, since `fanotify` reports only that process.

**Cause.** To learn what a step has changed, the client hashes each file of which `inotify` has told. Linux reports that read as the script's. The client passed over it only because "the files that Reprise itself reads have all changed", and so are too new to be named.
That is false for a file that another program has opened for writing and closed unchanged, as a node does that stops, and for the files in a folder that another program has moved. Either gives the warning, though only around a step. Which of them the first run met is not known.

**Fix.** The one function that reads the user's files takes the events before it begins, and drops those of its file when it is done.

**Limit.** Compiled code that reads the same file on another thread, just then, is not heard.

**Test.** `test_nor_is_what_another_program_only_opens_or_moves_during_a_step`.
