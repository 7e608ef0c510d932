# An interrupted audit blamed every catalog

**How it showed.** `reprise audit members` was cut off from outside, and reported job 270 as wrong in every node's catalog. The same seed passed uncut.

**Found by.** The [check of the promises](../promise-check.md).

**Cause.** The audit, not the product. It counted a failed call to a catalog as a wrong answer, and skipped any job that the API did not describe. So an interruption blames exactly the job that is being asked about, and the run
then ends in its next step, which reads the journal. The original run did both. With a sound catalog in three nodes' places, an interruption at the second of three jobs gave the same report: job 2 wrong in all three.

**Fix.** The audit records no trial once it is interrupted. At any other time a failed call is a finding of its own, with its error, and so is a job that the API does not describe.

**Test.** `TestACatalogIsBlamedForItsAnswersButNotForAnInterruption`.
