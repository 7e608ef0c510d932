# A new leader settled nothing, and jobs stopped for good

**How it showed.** Workers were short of memory, disks filled for a while, and two lanes changed leaders. After every fault had ended, no epoch was ever settled again, and no job that sent much went on.

**Found by.** The simulator, seed 910249.

**Cause.** A cell that has sent much waits until earlier epochs have settled. A leader counts a worker's word towards that only as far as the copy has reported to it.
But a copy with nothing new repeated its report only while it was unverified. So the new leader never heard from a shard that stood at the verified epoch, and each waited for the other.

**Fix.** A copy repeats its report until its epochs are settled too.

**Test.** `TestACopyThatStandsStillReportsUntilItsEpochsHaveSettled`. The fix gives the seed another run, so it was also tried from 40 s into the stalled one, which then finished and kept every promise.

**Cost.** One empty report every 400 ms from a copy that stands still while the cluster settles nothing.
