# One expired job failed a whole call for a metric

- **Found by** a reading of the design.
- **How it showed.** A metric across runs gave no numbers if one of the runs had expired.
- **Cause.** The first error ended the call.
- **Fix.** The answer marks such a job, and the command and Python say that they have left it out.
- **Test.** `TestAnExpiredScriptIsKeptWhileALiveOneContinuesIt`
