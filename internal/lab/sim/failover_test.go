package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// promptly is how soon a new leader must be offered what was held up.
const promptly = 4 * time.Millisecond

// untilFirstOffer cuts a data lane's leader off, and returns how long its successor waits to be offered what was held up.
func untilFirstOffer(t *testing.T, seed uint64, announce bool) time.Duration {
	const lane, cutAt = 1, 1500 * time.Millisecond
	w := newWorld(seed, nil)
	w.calm = true
	var old, next model.NodeID
	var elected, offered time.Duration
	w.net.After(cutAt, func() {
		old = model.NodeID(w.topology.Lanes[lane].Replicas[0])
		w.net.Isolate(old)
		w.net.After(time.Second, w.net.Heal)
	})
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		// A poll that happens to follow the election would hide a leader that says nothing, so those are lost.
		unpolled := next != 0 && w.net.Now() <= elected+promptly
		switch m := msg.(type) {
		case *meshpb.WhoLeads:
			return !unpolled
		case *meshpb.ReplicaMessage:
			if next == 0 && old != 0 && from.Node != old && from.Port == actor.LanePort(lane) && m.GetRaft().GetType() == int32(raftpb.MsgApp) {
				next, elected = from.Node, w.net.Now()
			}
		case *meshpb.Offer:
			// A lane's leader can poll a replica on its own node, and no link loses that.
			if offered == 0 && !ofDataLane(from) && to == (actor.Addr{Node: next, Port: actor.LanePort(lane)}) {
				offered = w.net.Now()
			}
		case *meshpb.Leader:
			if model.NodeID(m.Node) == from.Node {
				return announce
			}
			return !unpolled
		}
		return true
	})
	if violations := w.run().Violations; len(violations) > 0 || offered == 0 {
		t.Fatalf("offered at %v; violations: %v", offered, violations)
	}
	return offered - elected
}

// The planted bug is a leader that never names itself, so that producers find it only by asking again.
func TestProducersReachANewLeaderWithoutAskingAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if told, polled := untilFirstOffer(t, seed, true), untilFirstOffer(t, seed, false); told > promptly || polled <= promptly {
			t.Errorf("seed %d: %v, and %v with the planted bug", seed, told, polled)
		}
	}
}

func TestNewLeaderTellsProducersThatHaveNothingToSend(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.calm = true
	var old model.NodeID
	told := map[actor.Addr]bool{}
	w.net.After(2*time.Second, func() {
		old = model.NodeID(w.topology.Lanes[1].Replicas[0])
		w.net.Isolate(old)
		w.net.After(400*time.Millisecond, func() {
			old = 0
			w.net.Heal()
		})
	})
	w.tamper = append(w.tamper, func(from, to actor.Addr, msg any) bool {
		if m, ok := msg.(*meshpb.Leader); ok && old != 0 && from.Node != old && m.Node == uint32(from.Node) {
			told[to] = true
		}
		_, asks := msg.(*meshpb.WhoLeads)
		return !asks || old == 0
	})
	if violations := w.run().Violations; len(violations) > 0 {
		t.Fatal(violations)
	}
	for _, worker := range w.workers {
		if !told[actor.Addr{Node: worker.ID(), Port: actor.PortMain}] {
			t.Errorf("%s was not told", worker.ID())
		}
	}
	if first := model.NodeID(w.topology.Lanes[1].Replicas[0]); !told[actor.Addr{Node: first, Port: actor.PortGateway}] {
		t.Error("a gateway was not told")
	}
}
