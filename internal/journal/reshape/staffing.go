package reshape

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/journal/lane/placement"
)

// DoubtCopies counts every copy that has yet to finish some epoch as catching up. One whose worker has just stopped looks current for seconds.
func DoubtCopies(status *reprisev1.GetClusterResponse, epoch uint64) {
	for _, lane := range status.Lanes {
		for _, shard := range lane.Shards {
			for i, reached := range shard.ReachedEpochs {
				if reached < epoch && !slices.Contains(shard.CatchingUp, shard.Workers[i]) {
					shard.CatchingUp = append(shard.CatchingUp, shard.Workers[i])
				}
			}
		}
	}
}

// Staffing waits for each shard to have all its copies, since only then can the cluster lose a worker without a stall.
// It holds the shards that have been seen so: under load, some copy of a large cluster is always a little behind.
type Staffing map[[2]uint32]bool

// Pending says which lanes have shards that have yet to be seen with all their copies.
func (seen Staffing) Pending(status *reprisev1.GetClusterResponse) (pending []string) {
	workers := workersBesides(status, "")
	for _, lane := range status.Lanes {
		short := 0
		for _, shard := range lane.Shards {
			id := [2]uint32{lane.Lane, shard.Shard}
			if len(shard.Workers)-len(shard.CatchingUp) >= min(placement.Copies, workers)-len(lane.SlowWorkers) {
				seen[id] = true
			} else if !seen[id] {
				short++
			}
		}
		if short > 0 {
			pending = append(pending, fmt.Sprintf("lane %d: %d shards wait for a copy to catch up", lane.Lane, short))
		}
	}
	return pending
}
