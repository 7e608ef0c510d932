# Workers and agents kept a topology that a recovery had lost

**How it showed.** After `--accept-loss`, an agent went on with a topology that named nodes which the cluster no longer had, and `reprise up` waited for it in vain.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The recovery numbered its topology one above the survivors'. The agent had saved a higher number, which only the lost nodes knew, and takes no lower one.

**Fix.** A recovery raises the number by 10,000.

**Test.** `TestWorkersGiveUpATopologyThatARecoveryHasLost`.
