package lane

import (
	"context"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// View is what other goroutines of the node may know of a lane. The zero value is ready.
type View struct {
	mu      sync.Mutex
	applied uint64
	// advanced exists while somebody waits, and is closed when applied grows.
	advanced chan struct{}
	stuck    string
	workers  [model.ShardsPerLane][]model.NodeID
}

func (v *View) setApplied(index uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.applied = index; v.advanced != nil {
		close(v.advanced)
		v.advanced = nil
	}
}

// Applied returns the index of the latest committed entry that the replica holds.
func (v *View) Applied() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.applied
}

// Await blocks until Applied reaches index, and returns it.
func (v *View) Await(ctx context.Context, index uint64) (uint64, error) {
	for {
		v.mu.Lock()
		applied := v.applied
		if applied < index && v.advanced == nil {
			v.advanced = make(chan struct{})
		}
		advanced := v.advanced
		v.mu.Unlock()
		if applied >= index {
			return applied, nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (v *View) setStuck(reason string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.stuck = reason
}

// Stuck returns what an operator had to do, a second ago at most, for the lane to get a leader. It is usually empty.
func (v *View) Stuck() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.stuck
}

func (v *View) setWorkers(shard int, workers []model.NodeID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.workers[shard] = workers
}

// Workers returns the workers that ran a shard when this replica last led, its uploader first.
func (v *View) Workers(shard int) []model.NodeID {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.workers[shard]
}
