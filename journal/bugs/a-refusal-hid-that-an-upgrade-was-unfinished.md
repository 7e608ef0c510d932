# A refusal hid that an upgrade was unfinished

**How it showed.** Before `cluster finalize`, a submitted script that set `max_execution_time` was told that "Reprise does not do that". So was one that asked for decoupling, or for twirls in the Sampler.

**Cause.** Such a job may go back to a runner of the last release, so it gets that release's client, errors included. A script can print an error, and must then print the same when it resumes.

**Fix.** The error keeps its words. The job's output and status add that the option is refused only because of when the job began, and that a job which begins after the switch can use it. The refusal in an older booking now names the options and the way out.

**Test.** `test_what_the_last_release_recorded_resumes_reruns_and_continues`.
