package producer

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

func TestALaneThatARecoveryGaveUpIsUnknownUntilItIsAddedAgain(t *testing.T) {
	withLane := func(version uint64, replica int) *journalpb.Topology {
		next := topology(version, 1, 2, 3)
		next.Lanes = append(next.Lanes, &journalpb.LaneConfig{Replicas: []uint32{uint32(journal(replica))}})
		return next
	}
	w, from := newWorld(1), actor.Addr{Node: journal(1), Port: actor.PortMain}
	var router *Router
	w.Add(model.NodeOf(model.Worker, 1), func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			router = NewRouter(env, withLane(2, 2))
			router.Receive(from, topology(10_001, 1, 2, 3))
			router.callRoll()
			if leader := router.Leader(1); leader != 0 {
				t.Errorf("%s leads a lane that is gone", leader)
			}
			router.Receive(from, withLane(10_002, 3))
			return simnet.Func(func(actor.Addr, any) {})
		})
	})
	if w.Run(refreshGap); router.Leader(1) != journal(3) {
		t.Errorf("the new lane's leader is taken to be %s", router.Leader(1))
	}
}

// Each change of the guess has every open offer sent again.
func TestAProducerStaysWithTheSuccessorDuringAHandover(t *testing.T) {
	router := NewRouter(actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Agent, 1)}), topology(1, 1, 2, 3))
	replica := func(n int) actor.Addr { return actor.Addr{Node: journal(n), Port: actor.LanePort(0)} }
	router.Receive(replica(1), &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_NOT_LEADER, Leader: uint32(journal(2))})
	router.Receive(replica(2), &meshpb.OfferReply{Status: meshpb.OfferReply_STATUS_NOT_LEADER, Leader: uint32(journal(1))})
	if router.Leader(0) != journal(2) {
		t.Fatalf("it went back to %s", router.Leader(0))
	}
	if router.Receive(replica(1), &meshpb.Leader{Node: uint32(journal(1)), Term: 2}); router.Leader(0) != journal(1) {
		t.Error("it stays with a successor that has failed")
	}
}
