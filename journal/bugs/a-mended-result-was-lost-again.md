# A mended result was lost again

**How it showed.** A node was down while the others derived an erased result again, and while the horizon passed its job. It then answered `data_loss`, and its copy of the catalog could replace theirs.

**Found by.** An independent tester (a model).

**Cause.** Each replica mended alone, and gave up on a job that had expired.

**Fix.** It takes such results from the archive's latest copy of the catalog.

**Test.** `TestAResultThatAnotherReplicaMendedOutlivesTheHorizon`.

**Cost.** Such a node fetches a whole copy once.
