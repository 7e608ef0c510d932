# `may-stop` and `drain` cleared the wrong nodes

**How it showed.** The manual's loop stalled jobs for seconds, as a worker was cleared while the last one still caught up. `drain` cleared a worker whose stand-in had a lease, and then no job answered.
With one of five replicas dead, no other node was cleared. An interrupted `cluster restart` waited for its own lease.

**Found by.** An independent tester (a model).

**Cause.** Each check counted nodes that were up, and any replica's problem was an objection to any stop.

**Fix.** A stop is judged by what is left: a sound majority in each of the node's lanes, and two current copies of each of its shards. `may-stop` and `cluster wait` count only copies that have finished
an epoch since they began to look. A drain or a move counts a leased node as gone, unless the leaver is itself unsound. `cluster restart` takes leased nodes first.

**Tests.** `maystop_test.go` and `lease_test.go` in `internal/journal/reshape`. The order of a restart has none.

**Cost.** `may-stop` waits for as long as a needed copy lags.
