# A retention outran the holds that a rewind repeats

**How it showed.** After a rewind under `horizon keep`, a job that the horizon had kept for its hold expired.

**Found by.** An independent tester (a model).

**Cause.** A node that had yet to read the archive's record took it that there was none. It moved the horizon, and no hold can follow a move. A move by hand, a collection, and a restore from an archive that was freed while full had the same race.

**Fix.** No node moves the horizon or collects until it has read the record and has repeated that move, with its holds.

**Test.** The episode `rewindUnderRetention` of `TestEachReadGivesItsOldAnswerOrAnAllowedExcuse`.

**Cost.** A node that has not reached the archive since its start answers `horizon move` with `unavailable`.
