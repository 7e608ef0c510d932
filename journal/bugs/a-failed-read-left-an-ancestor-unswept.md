# A failed read left an ancestor unswept

**How it showed.** After a recovery and a move of the horizon during a remount, the archive "holds several histories", and the parent's expired history stayed.

**Found by.** The seeded test of the horizon.

**Cause.** An ancestor that could not be read passed for one that was given up. Once the horizon is past its end, the two cannot be compared again.

**Fix.** That verdict takes two looks, each of which fails if the archive is down.

**Test.** `TestNoFailedReadMakesAnAncestorAHistoryOfItsOwn`.

**Cost.** A fault in each of the two looks still has that effect, which deletes nothing.
