# A job's inputs had bare circuits

**How it showed.** `job.inputs["pubs"][0][0]` is the first circuit at IBM. Here it was that circuit's first instruction, if the circuit had been given alone.

**Found by.** Running IBM's own integration tests with their imports changed.

**Cause.** The job kept its pubs as they were given.

**Fix.** A bare circuit is listed as a pub of one entry.

**Tests.** `test_jobs_are_found_again_only_by_those_who_may_read_them`.
