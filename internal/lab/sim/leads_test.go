package sim

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/test/tier"
)

// After its restart, the node is the only one of three that leads no lane.
func TestADrainedNodeThatIsStillAReplicaIsGivenNoLead(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, drained := range []bool{false, true} {
		w := calmWorld(0, func(w *world) bool { return len(w.journals) == 3 && len(w.topology.Lanes) >= 3 })
		m, led := w.journals[2], false
		if drained {
			next := proto.CloneOf(w.latestTopology())
			next.Version, next.Drained = next.Version+1, []uint32{uint32(m.ID())}
			w.journals[0].Post(actor.Addr{Node: w.journals[0].ID(), Port: actor.LanePort(model.ControlLane)}, &meshpb.SetTopology{Topology: next})
			w.net.Run(time.Second)
		}
		m.Kill()
		w.net.Run(2 * time.Second)
		m.Start()
		w.tamper = append(w.tamper, func(from, _ actor.Addr, msg any) bool {
			led = led || from.Node == m.ID() && is[*meshpb.Assignments](msg)
			return true
		})
		if w.net.RunUntil(25*time.Second, func() bool { return led }); led == drained {
			t.Errorf("drained: %t; it was given a lead: %t", drained, led)
		}
	}
}

// Followers say that they lead nothing else, since a load that outweighs a lead would take too long to simulate.
func TestLeadsMoveForRoomAmidFaults(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var log strings.Builder
	for seed := uint64(skewedEvery - 2); seed < 8*skewedEvery; seed += skewedEvery {
		w := newWorld(seed, slog.New(slog.NewTextHandler(&log, nil)))
		w.tamper = append(w.tamper, func(_, _ actor.Addr, msg any) bool {
			m, _ := msg.(*meshpb.ReplicaMessage)
			if standing := m.GetReport().GetStanding(); standing != nil && !w.healed {
				standing.Held = 0
			}
			return true
		})
		if violations := w.run().Violations; len(violations) > 0 {
			t.Error(violations)
		}
	}
	if moves := strings.Count(log.String(), "its node has more room"); moves < 8 {
		t.Errorf("leads moved for room only %d times", moves)
	}
}
