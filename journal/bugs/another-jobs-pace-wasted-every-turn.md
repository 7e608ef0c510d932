# Another job's pace wasted every turn

**How it showed.** A researcher's circuits took 0.4 s each, and another ran one circuit of many shots between her turns of 6 s. Each of her lists was cut off. After 111 s she had 1 of 40 results.

**Found by.** An independent tester (a model).

**Cause.** The kit had one guess of seconds a shot for the whole device, which any quick circuit lowered, and a single circuit could never raise it.

**Fix.** Each part of each job has [its own pace](../lists-of-circuits.md#a-vendors-jobs), from every call that has finished. A list is compared with the last by its circuits, shots and instructions, whichever has grown most.

**Tests.** `TestAnotherJobsPaceWastesNoTurn`, `TestJobsGrowWhereTheirTimeIsAQueues`, `TestAJobThatWasCutOffIsFollowedByASmallerOne`.

**Cost.** Where a vendor's queue takes much of a window, a session needs up to five jobs to reach lists of 300. A program that queues commands before it has run any gets a first list of up to 12 on no evidence, and can lose that one.
