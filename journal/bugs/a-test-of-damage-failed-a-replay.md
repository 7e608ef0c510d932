# A test of damage failed a replay that it did not mean

**How it showed.** `TestDamageFailsAReadingOfRepliesOnlyIfItCouldHideOne` failed in about 1 of 20 runs on crowded cores, with `data_loss`.

**Found by.** CI.

**Cause.** A log that no worker has sent in time is derived by a replay, which without a checkpoint begins at epoch 1. The test's history called that damaged too.

**Fix.** Its damage spares such replays, and still meets every search for who may be heard.

**Test.** The same.
