# A replica whose disk hung counted as healthy

**How it showed.** After 30 s without a finished sync, the cluster had "No problems" and would survive the loss of any journal node. One loss then stopped it.

**Found by.** An independent tester (a model).

**Cause.** A follower was healthy if it answered heartbeats, which takes no disk.

**Fix.** A leader calls a replica unhealthy once a write has waited there for 3 s. A journal node whose disk finishes no write for 5 s is not ready, and is given no replicas.

**Tests.** `hung_test.go` in `internal/journal/replica`, and `TestRepairTakesNoSpareWhoseDiskIsStuck`. `pulse_test.go` in `internal/node` has the node's own verdict.

**Cost and limit.** A node whose log does not grow, such as a spare, writes the file `pulse` each second. Calls at such a node [move to another](a-hung-disk-held-its-callers.md).
