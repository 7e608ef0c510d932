# An old image of the founder stopped the two sound nodes

**How it showed.** [An image from before the cluster grew](an-old-founder-forked-its-cluster.md) ran alone for 5 s. When the other two journal nodes started, all three exited. The sound ones said that
a majority had lost data, and asked for empty folders. An operator who obeyed was left with no history but the copies.

**Found by.** The independent check of the promises, on the running system.

**Cause.** The image elected itself in the term in which it had led the real lane. A leader told every peer that had committed what it lacked to stop, member or not, and the peer took its word.
That came sooner than the image's own stop.

**Fix.** A leader of one or two voters, all of which may be old disks, no longer says so to a node that is not its member, unless a loss has been accepted since that node's entry. It still drops that node's messages.
A member is always told, since it would be sent entries, and so is any peer of three or more voters.

**Test.** `TestAnOldFounderDoesNotStopTheReplicasThatOutgrewIt`.

**Limit.** The change is in the sender, so an image that runs an earlier release lacks it.
