# Many small files filled a node, and stopped the archive

**How it showed.** One job took 5.5 million empty files, and a journal node passed twice its memory, also after a restart. Three hundred thousand kept everyone's jobs out of the archive for over ten minutes.

**Found by.** An independent tester (a model).

**Cause.** Files were bounded and paced only by their bytes. Each takes memory on its holders, and a write of its own that its lane's archive waits for.

**Fix.** A holder charges each researcher for the memory of claims, files and pieces, up to a quarter of its own, and a third for all. With an archive, her files leave early from half of that, and past it she waits; it also takes 200 files a second of each, after the first 12,000. A request lists at most 12,000.

**Test.** `internal/history/files/count_test.go`.

**Cost and limits.** Without an archive, a researcher is refused past about 230,000 small files for each GiB of a journal node's memory.

**A distant archive still fell behind,** since it took one file after another, and that pace was fixed. Files now go side by side, 64 to a bucket and 10 to a folder, with owners in turn.
A holder also sees from an archiver's questions how late the segments are. Beyond 10 s, each file counts twenty times against the pace of whoever had 200 in the last of them. An archive that stands still slows nobody.

| In simulated time | Result |
|---|---|
| 201 files, each with its own claim, at a round trip of 20 ms | 2.1 s, at 26 requests a file |
| Two researchers add 100 files a second, at a round trip of 100 ms | The archive falls 105 s behind, and then gains. A third researcher never waits. |

A first burst still delayed its lane's segment for as long as it took, so [it is now archived before it is acknowledged](a-burst-of-small-files-held-back-a-lane.md).
The tests are `TestADistantArchiveKeepsUpWithOneResearchersSmallFiles` and `TestADistantArchiveSlowsOnlyThoseWhoWouldHoldItBack`.
