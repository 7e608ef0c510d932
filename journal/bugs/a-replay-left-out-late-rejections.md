# One job's replay left out the rejections after its end

**How it showed.** A message that reaches a job after its end is in its log, as a rejection. `reprise replay JOB` never compared that record, though the manual said every record.

**Found by.** An independent tester (a model).

**Cause.** The replay stopped at the job's last epoch.

**Fix.** It looks for later digests, as `reprise logs` does, and runs on to the last. Its count of epochs and its hash still stop at the job's end, so a late message changes neither, and both agree with the job's evidence.

**Rejected.** Running the late epochs alone, on an empty cell, would be shorter. But under semantics 3 the grid could end a job whose cell lived on, and that would read as a divergence.

**Test.** `TestAJobsReplayComparesTheRejectionsAfterItsEnd`.

**Limits.** An evidence file ends with its job, and the manual now says so. If the history after the end has [expired](../horizon.md#limits) or is damaged, the replay stops at the end as before.

**A regression, since fixed.** The search also passed over an outage of the archive, which the replay then met again. So with a silent bucket it failed after 30 s, not 15. It now fails with the search, as `TestOnlyALossAfterAJobsEndIsPassedOverInItsReplay` demands.
