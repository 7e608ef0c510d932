package sim

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// shedBy returns a world in which some actor offers the input that workers of the first release sent when they ran short.
func shedBy(node func(*world) *simnet.Node) *world {
	w := newWorld(1, nil)
	shed := model.Marshal(&journalpb.Control{Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: 1}}})
	w.net.After(faultsFor/2, func() {
		in := model.Input{Kind: model.KindControl, Source: model.SourceOf(node(w).ID(), 0), Body: shed}
		node(w).Spawn(actor.PortTemporary-1, func(env actor.Env) actor.Actor {
			for _, m := range w.journals {
				env.Send(actor.Addr{Node: m.ID(), Port: actor.LanePort(model.ControlLane)}, &meshpb.Offer{Id: 1, Inputs: in.Append(nil)})
			}
			return deafActor{}
		})
	})
	return w
}

type deafActor struct{}

func (deafActor) Receive(actor.Addr, any) {}
func (deafActor) Flush()                  {}

func TestAJobThatIsTerminatedToMakeRoomIsNoticedAndStillReplays(t *testing.T) {
	t.Parallel()
	violations := shedBy(func(w *world) *simnet.Node { return w.net.Node(clientNode) }).run().Violations
	if len(violations) != 1 || !strings.Contains(violations[0].Detail, "no failure of its own") {
		t.Errorf("violations: %v", violations)
	}
}

func TestNoWorkerCanEndAJobByAControlInput(t *testing.T) {
	t.Parallel()
	mustKeepPromises(t, shedBy(func(w *world) *simnet.Node { return w.net.Node(w.workers[0].ID()) }))
}
