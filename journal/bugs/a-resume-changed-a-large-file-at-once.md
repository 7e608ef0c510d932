# A resume changed the user's large file at once

- **Found by.** The developers, who listed it as a known issue.
- **Showed.** A resume overwrote a large file through its hard link and was cancelled, and no version stayed. A rewritten small file lost its owner, access list and other names.
- **Cause.** The copy shares large files with the user's folder, and publishing always made a new file.
- **Fix.** Python asks for a copy before it writes such a file, or gives it to a program. Where the script wrote into its file and the user's has more than bytes, publishing sets a copy aside and writes into hers. The first version of this fix gave a wrong answer, as a tester found: a reader that was already open stayed on the user's file. So if a lease shows that it is open, the link stays and a copy is set aside. Compiled code can still write through the link.
- **Test.** `test_a_large_file_changes_only_when_the_resume_ends`, `TestALargeFileIsCopiedBeforeTheScriptChangesIt` and `test_a_large_file_has_one_name_in_a_resume`.
- **Cost.** A resume copies each large file that it updates, and each of up to 4 GiB that it gives to a program.
