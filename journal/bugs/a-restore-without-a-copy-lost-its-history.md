# A cluster that was restored without a copy lost its history

**How it showed.** After `reprise restore --no-copy`, the new cluster read the old archive for good. The old cluster's horizon then deleted that history, and neither cluster had warned of it.

**Found by.** Reading.

**Cause.** A restore never writes to the old archive, so the old cluster cannot know of its heir.

**Fix.** The flag now only leaves the copy to the new cluster, which makes it while it serves, and names the old archive until it is done. That keeps the time which the flag saved, and not the room.

**Test.** `TestARestoredClusterServesBeforeItHasCopiedItsHistory`.

**Left.** Under the last release's rules no cluster can make the copy, so the flag means what it did, and the restore warns. Clusters that were restored so earlier still read the old archive.
