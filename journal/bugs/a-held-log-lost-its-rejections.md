# A held log lost its rejections

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Once the horizon passed, a held job's log lacked the inputs that it had rejected after its end.
- **Cause.** Extracts stopped at a job's end.
- **Fix.** They also have each later epoch in which it has a digest.
- **Test.** `TestKeptJobsOutliveTheHorizonTheirDisksAndTheirCluster`
