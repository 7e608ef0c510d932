# A recovery waited for history that had expired

**How it showed.** Old folders that were to go on from the archive's end waited for ever: "cannot compare the logs".

**Found by.** The seeded test of the horizon.

**Cause.** Their last seal was looked for in the archive, whose horizon had passed it.

**Fix.** Such logs are not compared, since nothing of theirs could be kept.

**Test.** `TestFoldersFromLongBeforeTheHorizonGoOnFromTheArchive`.
