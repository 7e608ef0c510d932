# A repeated `submit` called its job cancelled

**How it showed.** A script was submitted twice with one request id. The second command failed with "job 3 is cancelled: … takes no files, as it has ended", though nothing had cancelled the job. A user who believed that would pay for it again.

**Found by.** `test_a_script_gets_its_modules_inputs_and_arguments_and_replays`, in two of three runs on crowded cores with lagging logs.

**Cause.** A repeat offers the script's files again, as the first request may have broken off. If the job ended after the repeat had found it running, it refused them, and the command took that for a refusal of a new job's files.

**Fix.** After a refusal the command looks at the job, and returns one that has ended, as it does a moment later.

**Test.** `TestAJobWhoseFilesAreRefusedIsCancelledUnlessItHasEnded`.
