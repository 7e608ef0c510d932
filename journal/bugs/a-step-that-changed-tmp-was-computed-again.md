# A step that changed /tmp was computed again

**How it showed.** On a runner, a resume computed every step again that had left a file in `/tmp`, if only a log's line. The last release skipped those, though it lost their files.

**Found by.** An independent tester (a model).

**Cause.** [A fix](a-skipped-step-lost-its-scratch-files.md) caused it. Scratch files end with their sandbox, and only the step could make them again.

**Fix.** The step's changes there go into a salted file of the job's, whose hash its entry has. No entry lists that file, so only the job's owner and its runner can read it, and earlier releases pass over it.
A resume puts the changes back if each path has the kind and size that the step found. Of a file that has grown since the last such step, only the new end is kept. Any doubt or refusal runs the step again, as before.

**Rejected.** To treat `/tmp` as a third folder of the script's would give those files to the job's readers, and the last release would fail on the folder's number.

**Test.** `test_steps_that_change_scratch_files_are_skipped`, and the two after it.

**Cost and limits.** Such a step waits for an upload, which counts against its owner's `files_mib`, up to 256 MiB for each start.
A step still runs again if it changes over 16 MiB there, a hard link, or a file that stays open other than to be added to; if other threads or processes ran meanwhile; or if `/tmp` has over 1,000 files. Helpers still leave such calls to the script.
