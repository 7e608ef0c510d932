package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

func offersPacks(msg any) bool {
	offer, _ := msg.(*meshpb.Offer)
	for in := range model.Inputs(offer.GetInputs()) {
		if in.Kind == model.KindChunk && len(must[journalpb.Chunk](in.Body).Layout.GetPacks()) > 0 {
			return true
		}
	}
	return false
}

// replaceFollowers has the operator keep only the leader of lane 1, which is sent no packs.
func replaceFollowers(w *world) {
	old := w.topology.Lanes[1].Replicas
	move := &reprisev1.SetReplicas{Lane: 1, Nodes: []string{model.NodeID(old[0]).String()}}
	for _, m := range w.journals {
		if !slices.Contains(old, uint32(m.ID())) && len(move.Nodes) < len(old) {
			move.Nodes = append(move.Nodes, m.ID().String())
		}
	}
	w.operator.changes = []*reprisev1.ChangeTopologyRequest{{Change: &reprisev1.ChangeTopologyRequest_Replicas{Replicas: move}}}
	w.operator.env.After(0, surveyTick{})
}

// These seeds have an operator, three replicas and six journal nodes.
func TestNoCheckpointIsLostWhenItsOfferComesAfterItsHoldersHaveLeft(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{19, 34, 39} {
		w := newWorld(seed, nil)
		w.calm, w.faultsEnd = true, 8*time.Second
		w.net.After(0, func() { w.operator.changes = nil })
		var moving, moved bool
		w.drop(func(from, to actor.Addr, msg any) bool {
			if moved || from.Node.Role() != model.Worker || to.Port != actor.LanePort(1) || w.net.Now() < time.Second || !offersPacks(msg) {
				return false
			}
			if !moving {
				moving = true
				replaceFollowers(w)
			}
			moved = w.operator.done()
			return !moved
		})
		if violations := w.run().Violations; len(violations) > 0 || !moved {
			t.Errorf("seed %d: the followers moved: %v; violations: %v", seed, moved, violations)
		}
	}
}
