# A copy went on from an entry that its lane had lost

**How it showed.** In a test, a copy ran the input `a` from one leader, and then `y` from the next, whose log held `x` and `y`. It vouched for the outputs as committed.
One such copy is outvoted. A busy shard lags on all its copies though, so two could have agreed on a wrong reply or command. No release had this.

**Found by.** The [second reading of the fence](../fence.md).

**Cause.** A copy that falls 4 to 16 MiB behind the others of its worker gets a feed of its own, of committed entries. A leader that is cut off can have up to 32 MiB uncommitted, so the copy's last entry might still be open.
The copy remembered only its last entry, and the first of the new feed took its place. The fence's model ends at the worker's tail, and has no copies.

**Fix.** A copy leaves the window only once its last entry is committed.

**Test.** `TestACopyThatFallsBehindTheWindowAwaitsTheFateOfWhatItHasRun`.
