# An archive folder that hung was not reported, and held up nodes

**How it showed.** The server of an archive's folder stopped answering, as with a hard NFS mount. `reprise cluster` listed no problem while nothing was archived. A journal node with an empty folder hung at its start, so `replace` waited for good. No journal node stopped on SIGTERM.

**Found by.** A tester, on the running system, with a paused FUSE server.

**Cause.** No context ends a call into a folder, and every caller relied on one, or on an error.

**Fix.** Each call to a folder runs beside its caller (`internal/history/archive/store.go`). Once it has taken 250 ms, a probe asks for the folder's free space and reads the archive's name. If the probe has no answer for 20 s, the calls fail as in any other outage, and new ones fail at once until it has one. A caller whose context has ended leaves when the probe has waited 2 s, and after 10 s at most. The error never reads as a missing object or an empty archive.

A [founding](../founding.md) waits until the folder answers.

A plain time limit on calls was not used: a slow but sound store may need minutes to sync a segment, and would never archive it. Bounding the waits in the keeper would have left its goroutines running on a closed journal.

**Cost.** A goroutine for each call, and one more copy of each uploaded frame. A folder's requests are now held to the limits of a bucket's (a minute, or 15 for a segment) plus 10 s.

**Limits.** A client's read [gives up sooner](a-silent-archive-was-awaited-once-for-each-replica.md), after 5 s. A probe that never returns holds a thread, so each repeat waits twice as long as the last. Once the mounts have changed, as when a new one hides one that still hangs, the next comes within 15 minutes. It was tried on FUSE and on a FIFO, not on NFS.

**Tests.** `TestAnArchiveThatHangsIsReportedAndHoldsUpNoNode`, `TestAnEmptyNodeFoundsNoClusterBesideAnArchiveThatHangs`, `TestAFolderThatHangsIsDownAndNotEmpty`, `TestALongCallToAFolderThatAnswersSucceeds`, `TestAFolderAnswersAgainThoughItsFirstProbeNeverReturns`.

**A regression, since fixed.** A server that takes one request at a time looks silent while it syncs, since the probe waits behind that call. At 25 s for each segment, the lane was never archived.
Now only reads, and writes that have not begun, fail at 20 s. A write that has begun goes on to its request's limit, and the patrol reports the silence meanwhile.
`TestALongCallToAFolderThatTakesOneAtATimeSucceeds` runs on a fake clock, and stands in for the waiting probe. No real server of that kind was tried again.
