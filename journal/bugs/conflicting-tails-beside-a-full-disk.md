# Two replicas with conflicting tails wait beside a full disk

**Open.**

**How it shows.** After a power cut the best log is on a full disk, and both other logs end in uncommitted entries that it lacks. They say "catching up with its peers" for good.
That takes several elections in a row in which nothing commits. Freeing some space ends it, or stopping that node and declaring it lost.

**Cause.** [Copying](sick-disk-held-a-majority.md) only extends a log. Cutting one without a leader could remove an entry that some leader counts as acknowledged.

**Test.** `TestSoundReplicasGoOnAlthoughNeitherCanCopy` is expected to fail.
