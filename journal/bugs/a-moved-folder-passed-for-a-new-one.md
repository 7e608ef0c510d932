# A moved folder passed for a new one

- **Found by.** An independent tester (a model), before any release.
- **Showed.** A user renamed the folder after a crash, or copied it to another machine, and resumed there. Rows were appended a second time, and the job could succeed. The last release skipped such steps rightly.
- **Cause.** A folder was known only by its path, so the crash's files became the baseline of a new one.
- **Fix.** A folder at a new path counts as used if a file ends in what a recorded step wrote, and is not as the first such step found it. So it does if it has a changed file that the job named in another folder on this machine.
  The resume then asks for `--in-place` or a new folder. A mark in the folder would have travelled with it, but every unbroken run would have had a stray file. Files' times would have refused any folder in which somebody else had worked.
- **Test.** `test_a_folder_that_has_moved_since_the_crash_does_not_pass_for_a_new_one`.

**A second case.** On a machine without the cache, a folder to which only code outside steps had written still passed. The record had one digest of the first folder, which says that a folder differs but not how.

- **Fix.** Before the script begins, the record gets 8 bytes for each name in its folders: 32 bits of a hash of the name, and 32 of one of the content. A new folder's baseline has only what matches, so the rule that every start begins with the first files holds there too.
  Other files are hidden from the script, and give way to the job's as a crash's do. A first file that differs gets a stand-in, which stops the resume by name if it is used. So does a missing one that the script had read. A first file under another name is refused at once.
- **Not chosen.** Logging each name before its first write costs a wait each time, and misses other programs' writes. Refusing every folder that differs refuses new ones that have a note in them.
- **Tests.** Those in `test_script_copies.py` that have `another_machine` or `moved` in their names.
- **Cost and limits.** One wait for the journal at a start, and 11 bytes of log for each file. Earlier releases pass over that telemetry, so nothing waits for `cluster finalize`; their own jobs have [a rule of their own](a-record-without-prints-trusted-a-moved-folder.md).
  A reader of the job can test a guess at a file's name and whole content, so of a file with a credential's name only the name counts. A file beyond the smallest 256 MiB counts by its size and time.
  A new folder that cannot be listed or kept is refused. A job whose first folder had no baseline, as under `--in-place` or with a full cache, has no hashes, and comes under that rule too.
  A working folder is left as it is if the job began with none apart from the script's, or if it holds the user's home or the first one.
