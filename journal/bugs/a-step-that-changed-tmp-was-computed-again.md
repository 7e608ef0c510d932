# A step that changed /tmp was computed again

**An open bug.** On a runner, a resume computed every step again that had left a file in `/tmp`, if only a log's line. The last release skipped those, though it lost their files.

**Found by.** An independent tester (a model).

**Cause.** [A fix](a-skipped-step-lost-its-scratch-files.md) caused it. Scratch files end with their sandbox, and only the step could make them again.

**Tried, and taken out.** [The step's changes there were stored](../experiments/scratch-files-put-back.patch) in a file that only the job's owner and runner could read. A resume put them back, and skipped the step.

**Why it failed.** A step leaves more than bytes. An independent tester (a model) found five scripts that are right if the step runs again. The causes come from reading the code.

| The step | Outcome | Cause |
|---|---|---|
| Links to a file of the working folder, or writes down its path | Both jobs failed. | That path differs in each start. |
| Updates an `np.memmap`, and writes a marker | Zeros | Probably a mapped write moves no time, so only the marker was kept. |
| Notes `tell()` of a file that stays open, and adds to it | A wrong offset | The descriptor was not moved. |
| Makes folders, of which the script takes the newest | The wrong folder | Folders got no times back. |

To compute a step again costs only time.

**Also open.** A step whose only change there is through a memory map of an existing file is skipped, and its writes are lost with no warning. The last release lost them too.

**Test.** `test_steps_that_change_scratch_files_are_skipped` is marked.
