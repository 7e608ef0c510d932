package sim

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// restartsAfterStalls makes a calm run in which, three times, a data lane's leader loses its followers, and all else
// that it sends comes late. It counts the copies that ran ahead and then started again.
func restartsAfterStalls(t *testing.T, seed uint64, plant func(*meshpb.Feed)) (restarts int) {
	const late, stall = 60 * time.Millisecond, 600 * time.Millisecond
	w, port := newWorld(seed, nil), actor.LanePort(1)
	w.calm = true
	var leader, stalled model.NodeID
	for at := time.Second; at+stall < faultsFor; at += time.Second {
		w.net.After(at, func() { stalled, w.net.Node(leader).SendDelay = leader, late })
		w.net.After(at+stall, func() { w.net.Node(stalled).SendDelay, stalled = 0, 0 })
	}
	ranAhead := map[actor.Addr]bool{}
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		switch m := msg.(type) {
		case *meshpb.Feed:
			if plant(m); m.AheadTerm != 0 && from.Port == port {
				leader, ranAhead[to] = from.Node, true
			}
		case *meshpb.FindCheckpoint:
			if ranAhead[from] && stalled != 0 {
				restarts++
			}
			delete(ranAhead, from)
		case *meshpb.ReplicaMessage, *meshpb.Onward:
			return from != actor.Addr{Node: stalled, Port: port}
		}
		return true
	})
	if violations := w.run().Violations; len(violations) > 0 {
		t.Errorf("seed %d: %v", seed, violations)
	}
	return restarts
}

// The planted bug is a leader's clock that runs so fast that every feed seems fresh.
func TestCopiesDoNotRunAheadOfAStalledLeader(t *testing.T) {
	t.Parallel()
	sound := restartsAfterStalls(t, 2, func(*meshpb.Feed) {})
	planted := restartsAfterStalls(t, 2, func(m *meshpb.Feed) { m.HealthyAt *= 1000 })
	if sound > 0 || planted == 0 {
		t.Errorf("%d copies started again, and %d with the planted bug", sound, planted)
	}
}
