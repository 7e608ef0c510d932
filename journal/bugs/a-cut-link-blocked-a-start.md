# One cut link kept restarted replicas out

**How it showed.** With the link between two followers cut, restarting both stopped the lane, though the leader reached them.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A census of three must hear every voter, and asked each only directly.

**Fix.** After 300 ms it also asks through the replicas that answer. The census's argument already allows any delay and order of messages, so no rule changes.

**Tests.** `detour_test.go`.

**Limit.** Raft's messages take no detour, so a replica that cannot reach its leader stays behind.
