# A vendor's job outlived the kit's crash

**How it showed.** A provider was killed during a job of 40 s and started again. The next researcher's job was sent while the first still ran.

**Found by.** A second reader (a model) of the limits, and shown by an independent tester (a model).

**Cause.** Only the dead process knew the job.

**Fix.** `qiskit/vendor_note.py` keeps the job's id in a file until it has ended. Before it starts a job, the kit cancels and awaits any that the file names. If the vendor gives no word of that job, the command fails and the note stays, for an hour at most.

Doing that at the first `check` was rejected: a second process that is started by mistake checks its devices before it is refused, and would cancel the holder's job.

An independent tester (a model) broke the first form both ways. One HTTP 429 passed for "no such job", so two jobs met. And a purged job whose handle needs no request was awaited for ever. The kit now asks for the job's status too, and forgets it only on word that it is unknown. A later tester added "expired" and no answer at all to those words. A vendor with yet other words fails its device's commands for that hour, while the device reads `up`.

**Tests.** `test_a_job_that_a_crash_has_left_ends_before_the_next_starts`, `test_a_job_that_a_crash_has_left_is_forgotten_only_if_it_is_gone`.

**Cost.** One synced write for each job. The old job goes on until the device's next command, whose window pays for the wait.

**What is left.** A standby on another machine has no note. Nor has a backend without `retrieve_job` or `service.job`, or a process that dies before `backend.run` returns. `stops_within` covers those.
