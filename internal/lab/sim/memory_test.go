package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// shed is the input that workers of the first release sent when they ran short.
func shed(job uint64) *journalpb.Control {
	return &journalpb.Control{Kind: &journalpb.Control_Shed{Shed: &journalpb.Shed{Job: job}}}
}

type offerer struct{ *producer.Producer }

func (o offerer) Receive(from actor.Addr, msg any) { o.Producer.Receive(from, msg) }

func TestAJobThatIsTerminatedToMakeRoomIsNoticedAndStillReplays(t *testing.T) {
	t.Parallel()
	w := newWorld(1, nil)
	w.net.After(faultsFor/2, func() {
		w.net.Node(clientNode).Spawn(actor.PortTemporary-1, func(env actor.Env) actor.Actor {
			p := producer.New(env, w.topology)
			p.Add(&model.Input{Kind: model.KindControl, Source: model.SourceOf(clientNode, 0), Body: model.Marshal(shed(w.client.jobs[0].job.GetId()))})
			return offerer{p}
		})
	})
	if violations := w.run().Violations; len(violations) != 1 || !strings.Contains(violations[0].Detail, "no failure of its own") {
		t.Errorf("violations: %v", violations)
	}
}

func TestNoWorkerCanEndAJobByAControlInput(t *testing.T) {
	t.Parallel()
	w := calmWorld(1, anyWorld)
	worker, leader := w.workers[0].ID(), actor.Addr{Node: model.NodeID(w.topology.Lanes[0].Replicas[0]), Port: actor.LanePort(model.ControlLane)}
	for want, control := range map[meshpb.OfferReply_Status]*journalpb.Control{
		meshpb.OfferReply_STATUS_INVALID: shed(1),
		meshpb.OfferReply_STATUS_SAVED:   {Kind: &journalpb.Control_Overload{Overload: new(journalpb.Overload)}},
	} {
		in := model.Input{Kind: model.KindControl, Source: model.SourceOf(worker, 0), Body: model.Marshal(control)}
		if reply, _ := w.net.Node(worker).Call(leader, &meshpb.Offer{Id: 1, Inputs: in.Append(nil)}, time.Second).(*meshpb.OfferReply); reply == nil || reply.Status != want {
			t.Errorf("%v is answered with %v", control, reply)
		}
	}
}
