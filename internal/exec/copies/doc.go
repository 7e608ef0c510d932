// Package copies is what every running copy of a shard has in common, be it
// cells on a worker or the grid on a control replica. A copy restores the
// latest checkpoint, follows the lane's feed, reports its digests to the
// lane's leader, and uploads checkpoints once they are verified.
//
// A copy holds nothing that cannot be derived again, so it uses a disk only for what does not fit in memory.
package copies
