# A superseded start wrote on

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A resume was cut off from the cluster, and the job resumed again. The first then moved all of the user's files to `replaced-*`. A first start that was cut off added rows to the finished table.
- **Cause.** Only the job dismissed an earlier start, which could not hear it. The later one pruned the live copy, and the earlier took those files for removed.
- **Fix.** [One start owns the folders](../publishing.md#one-owner). It ends the earlier scripts through a named pipe, and only it publishes, once the job has confirmed its turn.
- **Test.** `TestASupersededStartPublishesNothing` and `test_a_resume_ends_the_script_of_an_earlier_start_that_is_paused`.
- **Cost.** A resume in a copy waits for one round trip before it publishes, and so does not publish during an outage. After 3 s of an outage, a script waits at its next request.
