# Replies vanished while a job was unshared

**How it showed.** A job was unshared for 4 s. A connection got 63 of 100 replies and no error, and a sweep was `ok` with 30 of its 50 rows.

**Found by.** An independent tester (a model).

**Cause.** The gateway left such replies out, and the stream's cursor passed them. A new stream took the job for a stranger's, and did not read its log.

**Fix.** The stream ends with `not_found` at the first such reply. Its cursor gives all of them once the job is shared again.

**Tests.** `TestSharingCanBeReadOnlyNameAProjectAndBeUndone`, `TestRepliesFromTheLogEndWithSharing`.

**Cost.** A Go session ends, for all its jobs, when one that is no longer shared replies to it.

**A service's replies** still vanished at a node that had not taken the message, since it looked for callers only among jobs that the client may see. It now also looks into those that the request lists as written (`TestAnotherNodeHearsTheServiceOfAJobThatWasUnshared`).
