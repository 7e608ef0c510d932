package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// feeding is a run on three workers in which every busy lane counts as heavy.
type feeding struct {
	*world
	leader model.NodeID
	// fedBy has the replica of lane 1 that last fed each worker an uncommitted entry, and byFollowers counts the followers' entries.
	fedBy       map[model.NodeID]model.NodeID
	byFollowers int
}

func withFeeders(seed uint64) *feeding {
	f := &feeding{world: newWorld(seed, nil), fedBy: map[model.NodeID]model.NodeID{}}
	f.crew, f.tune = 3, func(s *lane.Settings) { s.HeavyBytesPerS = 1 }
	f.tamper = append(f.tamper, func(from, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Feed); ok && to.Port == actor.TapPort(1) && len(m.Checks) > 0 {
			if f.fedBy[to.Node] = from.Node; from.Node != f.leader {
				f.byFollowers += len(m.Checks)
			}
		} else if is[*meshpb.Assignments](msg) && from.Port == actor.LanePort(1) {
			f.leader = from.Node
		}
		return true
	})
	return f
}

func (f *feeding) followers() (nodes []model.NodeID) {
	for _, worker := range f.workers {
		if node := f.fedBy[worker.ID()]; node != f.leader && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func TestFollowersFeedAheadOfTheCommitThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := withFeeders(seed)
		if mustKeepPromises(t, f.world); f.byFollowers == 0 {
			t.Errorf("seed %d: no follower fed an uncommitted entry", seed)
		}
	}
}

func TestAFeederThatFallsSilentDelaysNoRouteAndIsReplaced(t *testing.T) {
	t.Parallel()
	const silentFrom = 5 * time.Second
	f := withFeeders(1)
	var silent model.NodeID
	f.net.After(silentFrom, func() {
		if len(f.followers()) < 2 {
			t.Fatalf("%v leads, and the workers are fed by %v", f.leader, f.fedBy)
		}
		silent = f.followers()[0]
	})
	f.drop(func(from, to actor.Addr, msg any) bool {
		return is[*meshpb.Feed](msg) && from.Node == silent && to.Port == actor.TapPort(1)
	})
	f.net.After(silentFrom+1500*time.Millisecond, func() {
		if slices.Contains(f.followers(), silent) {
			t.Errorf("%v still feeds a worker", silent)
		}
	})
	mustDelayNoRoute(t, f.world)
}
