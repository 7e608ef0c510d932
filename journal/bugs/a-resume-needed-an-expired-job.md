# A resume needed a job that had expired

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A held script could not resume once the job that it continued, or one of its helpers, had expired.
- **Cause.** Each start reads the continued job, and a failure to read a helper ended the script.
- **Fix.** A job's log and files stay while a live script continues it. A script computes the share of a helper that is gone.
- **Test.** `TestAnExpiredScriptIsKeptWhileALiveOneContinuesIt`
