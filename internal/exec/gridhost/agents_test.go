package gridhost

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/exec/copies"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestAnAgentGetsAWholeScheduleInsteadOfAChangeThatMayNotFitAMessage(t *testing.T) {
	agent := actor.Addr{Node: model.NodeOf(model.Agent, 1), Port: actor.PortMain}
	for _, windows := range []int{largestChange, largestChange + 1} {
		env := actortest.NewEnv(actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortGrid})
		h := &Host{env: env, grid: grid.New(), seal: model.Seal{Epoch: 1}}
		h.watchSchedule(agent, 1)
		h.seal.Epoch++
		h.pushSchedules([]*journalpb.Schedule{{Agent: uint32(agent.Node), Removed: make([]*journalpb.Window, windows)}})
		h.watchSchedule(agent, 1)
		sent := actortest.Take[*meshpb.ScheduleUpdate](env)
		if tooLarge := windows > largestChange; len(sent) == 0 || sent[0].Whole != tooLarge || tooLarge && len(sent) > 1 {
			t.Errorf("after a change to %d windows, it sent %d updates", windows, len(sent))
		}
	}
}

func TestANewLimitOnTheWaitForASuccessorCountsFromWhenItIsSet(t *testing.T) {
	self, incarnation := model.NodeOf(model.Journal, 1), model.SourceOf(model.NodeOf(model.Agent, 1), 1)
	env := actortest.NewEnv(actor.Addr{Node: self, Port: actor.PortGrid})
	h := &Host{env: env, grid: grid.New(), leader: self}
	apply := func(source uint64, control *journalpb.Control) {
		h.grid.Apply(&model.Input{Kind: model.KindControl, Source: source, Body: model.Marshal(control)})
	}
	drain := func(lasts time.Duration) {
		apply(model.SourceOf(self, 0), &journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: &journalpb.AgentDrain{Incarnation: incarnation, Lasts: int64(lasts)}}})
	}
	revokesWithin := func(span time.Duration) bool {
		for range span / copies.TickEvery {
			h.seal = model.Seal{Epoch: h.seal.Epoch + 1, Time: h.seal.Time + model.Time(copies.TickEvery), Lanes: 1, Semantics: model.Semantics}
			h.grid.Seal(h.seal)
			h.reportSilentAgents()
		}
		return len(actortest.Take[*meshpb.Offer](env)) > 0
	}
	apply(incarnation, &journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: &journalpb.AgentStart{
		Provider: "p", Devices: []*reprisev1.Device{{Name: "p/0", Domain: reprisev1.Domain_DOMAIN_QUANTUM}}, Terms: new(journalpb.Terms),
	}}})
	drain(20 * time.Second)
	apply(incarnation, &journalpb.Control{Kind: &journalpb.Control_Handover{Handover: &journalpb.Handover{Devices: []string{"p/0"}}}})
	for _, next := range []time.Duration{20 * time.Second, 0} {
		if revokesWithin(19 * time.Second) {
			t.Fatal("it revoked the windows within their limit")
		}
		drain(next)
	}
	if revokesWithin(13*time.Second) || !revokesWithin(2*time.Second) {
		t.Error("after a resume, the windows did not wait 14 s")
	}
}
