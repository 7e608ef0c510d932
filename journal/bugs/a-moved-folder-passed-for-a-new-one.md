# A moved folder passed for a new one

- **Found by.** An independent tester (a model), before any release.
- **Showed.** A user renamed the folder after a crash, or copied it to another machine, and resumed there. Rows were appended a second time, and the job could succeed. The last release skipped such steps rightly.
- **Cause.** A folder was known only by its path, so the crash's files became the baseline of a new one.
- **Fix.** A folder at a new path counts as used if a file ends in what a recorded step wrote, and is not as the first such step found it. So it does if it has a changed file that the job named in another folder on this machine.
  The resume then asks for `--in-place` or a new folder. A mark in the folder would have travelled with it, but every unbroken run would have had a stray file. Files' times would have refused any folder in which somebody else had worked.
- **Test.** `test_a_folder_that_has_moved_since_the_crash_does_not_pass_for_a_new_one`.
- **Cost and limits.** The record has no names of what code outside steps wrote, so a machine without the cache misses that. It has a marked test.
  Today's record cannot settle it. It has one digest of the first folder, which says that a folder differs but not how, and a new folder may differ: it may have other files, or an earlier job's rows. To refuse all that differ would refuse those.
  A fix needs the record to have each name that code outside steps changes, with the state found, before the change is made. That costs a wait for the journal at each such file's first write, and still misses other programs' writes. It has not been built.
