# Many small files filled a node, and stopped the archive

**How it showed.** One job took 5.5 million empty files, and a journal node passed twice its memory, also after a restart. Three hundred thousand kept everyone's jobs out of the archive for over ten minutes.

**Found by.** An independent tester (a model).

**Cause.** Files were bounded and paced only by their bytes. Each takes memory on its holders, and a write of its own that its lane's archive waits for.

**Fix.** A holder charges each researcher for the memory of claims, files and pieces, up to a quarter of its own, and a third for all. With an archive, her files leave early from half of that, and past it she waits; it also takes 200 files a second of each, after the first 12,000. A request lists at most 12,000.

**Test.** `internal/history/files/count_test.go`.

**Cost and limits.** Without an archive, a researcher is refused past about 230,000 small files for each GiB of a journal node's memory. The pace is fixed, so an archive that takes fewer files a second, as a distant bucket may, can still fall behind. `TestADistantArchiveKeepsUpWithOneResearchersSmallFiles` is marked.
