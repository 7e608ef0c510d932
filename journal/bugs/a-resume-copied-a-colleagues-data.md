# A resume copied a colleague's data

**How it showed.** A folder held 600 MiB that a colleague owned. Each resume copied them unannounced, though the script never opened them.

**Found by.** An independent tester (a model), from other systems' public reports.

**Cause.** A resume's copy has hard links to large files, and Linux lets nobody link a file that she cannot write.

**Fix.** Such a file is mounted on a placeholder. [A first try](a-repository-stayed-behind-in-a-resume.md) stopped there, and a script that moved the file got the placeholder.
Now the file is copied after all, with a note, just before Python moves, links or removes it or a folder around it, or starts any program. A placeholder is never published: if compiled code has moved its folder, the resume stops.

**Rejected.** A stand-in that is filled when it is opened needs a lease, which [fails some programs' opens](a-lease-on-a-large-file-failed-a-programs-open.md).

**Test.** `test_script_borrowed.py`

**Limits.** The copy is still made for a script that starts a program, without bubblewrap, for an input, for a file under 16 MiB, and beyond 400 such files. Compiled code cannot move or remove such a file itself.
