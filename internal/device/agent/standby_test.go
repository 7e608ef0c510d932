package agent_test

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/agent"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
)

// unanswered returns the turn that a candidate takes while no grid answers.
func unanswered(t *testing.T, candidate agent.Candidate) *agent.Turn {
	sim := simnet.New(1)
	node := sim.Add(agentAddr.Node, func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			return agent.NewStandby(env, &journalpb.Topology{Lanes: []*journalpb.LaneConfig{{}}}, candidate)
		})
	})
	sim.Run(time.Minute)
	turn, comes := errors.AsType[*agent.Turn](node.Err())
	if !comes {
		t.Fatalf("it ended with %v", node.Err())
	}
	return turn
}

func TestAStartThatNoGridAnswersEvictsNobody(t *testing.T) {
	c := agent.Candidate{Insists: true}
	if first := unanswered(t, c); first.Claim == nil || !c.GoesOnAfter(first, &agent.Refused{Holder: 7}) || !c.Insists {
		t.Fatalf("after the claim %v, it is %+v", first.Claim, c)
	}
	if second := unanswered(t, c); second.Claim.GetIncarnation() != 7 {
		t.Errorf("its second claim is %v", second.Claim)
	}
}

func TestAStandbyGivesUpOnlyIfNoOtherHasWon(t *testing.T) {
	var c agent.Candidate
	turn := &agent.Turn{Claim: &journalpb.Claim{Incarnation: 7}}
	for range 10 {
		if !c.GoesOnAfter(turn, &agent.Refused{Holder: 8}) {
			t.Fatal("it gave up after a race that it lost")
		}
	}
	for refusals := 1; refusals <= 3; refusals++ {
		if goesOn := c.GoesOnAfter(turn, &agent.Refused{Holder: 7}); goesOn != (refusals < 3) {
			t.Errorf("after %d refusals of devices that are free, it goes on: %v", refusals, goesOn)
		}
	}
}

func TestAFormerHolderThatLacksADeviceNeitherTakesOverNorExits(t *testing.T) {
	device := func(name string) []*reprisev1.Device {
		return []*reprisev1.Device{{Name: name, Domain: reprisev1.Domain_DOMAIN_QUANTUM}}
	}
	env, grid := actortest.NewEnv(agentAddr), actor.Addr{Node: journalNode, Port: actor.PortGrid}
	s := agent.NewStandby(env, nil, agent.Candidate{Devices: device("lab/q0"), Was: new(agent.Displaced)})
	s.Receive(grid, &meshpb.Holder{Incarnation: 7, Devices: device("lab/q1")})
	if s.Receive(grid, &meshpb.Holder{Incarnation: 7, Vacant: true}); env.Err != nil {
		t.Fatalf("it ended with %v", env.Err)
	}
	s.Receive(grid, &meshpb.Holder{Incarnation: 8, Vacant: true, Devices: device("lab/q0")})
	if _, comes := errors.AsType[*agent.Turn](env.Err); !comes {
		t.Errorf("for a holder with its own devices, it ended with %v", env.Err)
	}
}
