# A preferred zone lost the lead with a disk

**How it showed.** When the disk of a lane's first replica failed or hung, another zone could lead, though the preferred one had a sound replica.

**Found by.** Reading.

**Cause.** The cluster put another replica first only in place of a silent one. And a node whose log refused writes did not report its disk as stuck.

**Fix.** A node reports any disk that finishes no writes, and is then passed over like a silent one. Its replicas stay.

**Test.** `TestAnotherNodeOfThePreferredZoneLeadsInPlaceOfOneWhoseDiskFails`.

**Limit.** A disk that is too full for the log, but still takes a tiny file, does not count.
