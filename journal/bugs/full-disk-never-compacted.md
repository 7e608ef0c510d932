# A node that was short of room never compacted again

**How it showed.** After an outage of the archive, nodes under 256 MiB stayed there, and one follower filled its last byte.

**Found by.** A tester of the second release.

**Cause.** Compaction needed the lasting packs, which a node in its reserve did not fetch. A follower in a minority wrote through its reserve, and compaction needs a write too.

**Fix.** Lasting packs may use the reserve. A follower with under a quarter of it left is sent no entries, but for seals where a majority lacks room.

**Tests.** `TestANodeInItsReserveFetchesLastingPacks` and `TestAFollowerKeepsTheRoomToCompact`.

**Cost.** A lane with one such follower and one that is down refuses inputs.
