# A script's files lost their times

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A script that takes the newest of some folders, checkpoints or inputs took another in a resume, a rerun or on a runner, and succeeded.
- **Cause.** The baseline had no times for folders. A skipped step's files were written in the order of their names. The manifest had no times.
- **Fix.** The baseline has all times. A skipped step's files get the present, a microsecond apart in their recorded order, and the next write waits for the kernel's coarser clock to pass that. Their recorded times would have been older than what the resume wrote before the step. From semantics 7, the manifest has the inputs' times, under short hashes: by their names, 2,000 long ones passed the limit on a job's arguments.
- **Test.** `TestACopyHasTheTimesOfFoldersAndLinks`, `test_what_skipped_steps_wrote_keeps_the_order_of_its_times` and `test_inputs_keep_their_times`.
- **Cost.** A write after a skipped step waits for up to one tick. A folder whose time alone has changed gets a private copy.
