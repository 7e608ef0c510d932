package archive

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
)

// turnLength is how long each replica leaves a segment to the one before it in the topology.
const turnLength = 15 * time.Second

// stillSilent is how long a replica that has stood in for the others waits for their next answer.
const stillSilent = 300 * time.Millisecond

// before returns the replicas whose turns come before this one's. For a node that is not listed, that is the first.
func (a *Archiver) before() []uint32 {
	var replicas []uint32
	if lanes := a.Index.Journal.Topology().GetLanes(); int(a.Index.Lane) < len(lanes) {
		replicas = lanes[a.Index.Lane].Replicas
	}
	if len(replicas) == 0 {
		return []uint32{0}
	}
	first := len(replicas) - int(a.Index.Lane)%len(replicas)
	order := slices.Concat(replicas[first:], replicas[:first])
	if at := slices.Index(order, uint32(a.Self)); at >= 0 {
		return order[:at]
	}
	return order[:1]
}

// closedAt is when a segment's turns begin. That is its own time, so that a slow replica delays a backlog only once.
func closedAt(segment *historypb.Summary) time.Time {
	// This keeps the monotonic reading, so a clock that steps back does not prolong the wait.
	now := time.Now()
	return now.Add(min(0, time.Unix(0, segment.End.Time).Sub(now)))
}

// hasTurn reports whether this replica is to upload a segment that no other has. It does not wait for one that
// is down or catching up, since a disaster often begins with the loss of one machine.
func (a *Archiver) hasTurn(ctx context.Context, segment uint64, closed time.Time) bool {
	before := a.before()
	if passed := time.Since(closed) / turnLength; int(passed) >= len(before) || a.Peer == nil {
		return int(passed) >= len(before)
	}
	if a.stoodIn {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, stillSilent)
		defer cancel()
	}
	var (
		asking sync.WaitGroup
		able   atomic.Int64
	)
	for _, node := range before {
		asking.Go(func() {
			if archived, err := a.Peer(ctx, model.NodeID(node)); err == nil && archived+1 >= segment {
				able.Add(1)
			}
		})
	}
	asking.Wait()
	a.stoodIn = able.Load() == 0
	return time.Since(closed) >= time.Duration(able.Load())*turnLength
}
