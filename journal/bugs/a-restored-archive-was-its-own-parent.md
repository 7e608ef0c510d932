# A restored cluster whose archive took the old one's path ate all memory

**How it showed.** After `reprise restore --from .reprise/archive --dir new`, the operator moved `.reprise` away and gave `new` its name. Every journal node then grew by 60 to 100 MB a second, `reprise logs` hung, and `reprise cluster` listed no problem.

**Found by.** A tester, on the running system.

**Cause.** The archive's origin now named the archive itself. A read opened the parent of the parent for ever, each with its own caches.

**Fix.** An archive refuses an origin that names a location which the chain has named already, which also covers links and mounts. Reads then fail with `the archive cannot be read`, and say where to put the old one back.

**Test.** `TestAnArchiveThatHasTakenThePlaceOfItsParentSaysSo`.

**Cost.** None.
