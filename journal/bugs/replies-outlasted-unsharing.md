# Replies outlasted unsharing

**How it showed.** A researcher opened `ReadReplies` through a far epoch, and the job was then unshared. Its replies to her went on.

**Found by.** A second reading, and then on a running cluster.

**Cause.** That call is spared the check that ends other streams, as it serves many jobs, but it lacked the filter that `Replies` has instead.
The filter also passed a job that its node did not know, and a node forgets all live jobs when it has missed part of the feed.

**Fix.** Both calls have the filter, which judges a reply as any other use of its job, and looks up one that it does not know.

**Test.** `TestRepliesFromTheLogEndWithSharing`.
