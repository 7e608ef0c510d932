# `abort_owner` spared arrays and waiting jobs

**How it showed.** A job failed under `abort_owner`. An array of its group went on to start its other items, and a waiting job ran later.

**Found by.** Two independent testers (models).

**Cause.** A job entered its group only when its parts started.

**Fix.** From semantics 5, a job's failure closes its group's plans. Plans must not see a fault, so for a device's fault each cell that is terminated hands back an `Abort`, which also takes the members that have started meanwhile.

**Test.** `TestAFailureUnderAbortOwnerEndsTheGroupsArraysAndWaitingJobs`, `TestADevicesFaultUnderAbortOwnerEndsThemToo`, `TestDeletingAFaultChangesNoOutsiderAmongPlans`.

**Cost.** A schedule goes on, though its running member is terminated. Each of its times takes a job id, so ending it would let a fault renumber outsiders.
