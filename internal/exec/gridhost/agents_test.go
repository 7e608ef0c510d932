package gridhost

import (
	"errors"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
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

// watched is the leader's host, with an agent that holds one device.
type watched struct {
	*Host
	env *actortest.Env
}

var (
	firstJournal = model.NodeOf(model.Journal, 1)
	incarnation  = model.SourceOf(model.NodeOf(model.Agent, 1), 1)
	seat         = actor.Addr{Node: model.NodeOf(model.Agent, 1).Seat(0), Port: actor.PortMain}
)

func newWatched() watched {
	env := actortest.NewEnv(actor.Addr{Node: firstJournal, Port: actor.PortGrid})
	w := watched{&Host{env: env, grid: grid.New(), leader: firstJournal}, env}
	w.pass(copies.TickEvery, nil)
	w.start(incarnation)
	return w
}

func (w watched) start(source uint64) {
	w.take(source, &journalpb.Control{Kind: &journalpb.Control_AgentStart{AgentStart: &journalpb.AgentStart{
		Provider: "p", Devices: []*reprisev1.Device{{Name: "p/0", Domain: reprisev1.Domain_DOMAIN_QUANTUM}}, Terms: new(journalpb.Terms),
	}}})
	w.pass(copies.TickEvery, nil)
}

func (w watched) take(source uint64, control *journalpb.Control) {
	w.grid.Apply(&model.Input{Kind: model.KindControl, Source: source, Body: model.Marshal(control)})
}

func (w watched) drain(lasts time.Duration) {
	w.take(model.SourceOf(firstJournal, 0), &journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: &journalpb.AgentDrain{Incarnation: incarnation, Lasts: int64(lasts)}}})
}

func (w watched) handOver() {
	w.take(incarnation, &journalpb.Control{Kind: &journalpb.Control_Handover{Handover: &journalpb.Handover{Devices: []string{"p/0"}}}})
	w.pass(copies.TickEvery, nil)
}

// pass does something, unless that is nil, at each tick of a span.
func (w watched) pass(span time.Duration, each func()) {
	for range span / copies.TickEvery {
		w.env.Clock += copies.TickEvery
		w.seal = model.Seal{Epoch: w.seal.Epoch + 1, Time: model.Time(w.env.Clock), Lanes: 1, Semantics: model.Semantics}
		w.grid.Seal(w.seal)
		if w.reportSilentAgents(); each != nil {
			each()
		}
	}
}

func (w watched) revokesWithin(span time.Duration) bool {
	w.pass(span, nil)
	return len(actortest.Take[*meshpb.Offer](w.env)) > 0
}

func TestANewLimitOnTheWaitForASuccessorCountsFromWhenItIsSet(t *testing.T) {
	w := newWatched()
	w.drain(20 * time.Second)
	w.handOver()
	for _, next := range []time.Duration{20 * time.Second, 0} {
		if w.revokesWithin(19 * time.Second) {
			t.Fatal("it revoked the windows within their limit")
		}
		w.drain(next)
	}
	if w.revokesWithin(13*time.Second) || !w.revokesWithin(2*time.Second) {
		t.Error("after a resume, the windows did not wait 14 s")
	}
}

func (w watched) sayStarting() { w.standBy(seat, &meshpb.StandBy{Starting: true}) }

func TestWindowsWaitForTheFirstCheckOfASuccessorThatHasBeenCalled(t *testing.T) {
	w := newWatched()
	w.handOver()
	w.standBy(seat, new(meshpb.StandBy))
	if w.pass(32*time.Second, w.sayStarting); w.revokesWithin(2 * time.Second) {
		t.Fatal("the windows did not wait for as long as a first check may take")
	}
	if w.pass(2*time.Second, w.sayStarting); !w.revokesWithin(0) {
		t.Error("the windows wait for a check that never ends")
	}
}

func TestASuccessorThatDiesProlongsNoWait(t *testing.T) {
	for name, comesBack := range map[string]bool{"once": false, "again and again": true} {
		w := newWatched()
		w.handOver()
		for try := range 7 {
			if try > 0 && !comesBack {
				w.pass(2250*time.Millisecond, nil)
				continue
			}
			w.standBy(seat, new(meshpb.StandBy))
			w.pass(2250*time.Millisecond, w.sayStarting)
		}
		if w.standBy(seat, new(meshpb.StandBy)); !w.revokesWithin(copies.TickEvery) {
			t.Errorf("the windows wait for over 16 s for one that dies %s", name)
		}
	}
}

func TestANewLimitLetsALateSuccessorHaveItsFirstCheck(t *testing.T) {
	w := newWatched()
	if w.handOver(); !w.revokesWithin(16 * time.Second) {
		t.Fatal("the windows wait for nobody")
	}
	w.drain(time.Second)
	w.pass(copies.TickEvery, nil)
	w.standBy(seat, new(meshpb.StandBy))
	if w.pass(32*time.Second, w.sayStarting); w.revokesWithin(0) {
		t.Error("after an operator had set a new limit, the windows did not wait for a first check")
	}
}

func TestAStandbyWhoseCheckHangsShutsOutNoOther(t *testing.T) {
	w, sound := newWatched(), actor.Addr{Node: model.NodeOf(model.Agent, 1).Seat(1), Port: actor.PortMain}
	w.handOver()
	w.standBy(seat, new(meshpb.StandBy))
	w.pass(time.Second, w.sayStarting)
	actortest.Take[*meshpb.Holder](w.env)
	w.standBy(sound, new(meshpb.StandBy))
	env := actortest.NewEnv(sound)
	agent.NewStandby(env, nil, agent.Candidate{}).Receive(actor.Addr{Node: firstJournal}, actortest.Take[*meshpb.Holder](w.env)[0])
	if _, comes := errors.AsType[*agent.Turn](env.Err); !comes {
		t.Errorf("the sound one has no turn: %v", env.Err)
	}
}

// A newcomer evicts a holder that has been silent for a second.
func TestAHolderThatAFollowerHearsIsNotCalledSilent(t *testing.T) {
	w, holder := newWatched(), model.SourceNode(incarnation)
	w.watchSchedule(actor.Addr{Node: holder}, w.seal.Epoch)
	w.pass(5*time.Second, func() {
		for range actortest.Take[*meshpb.WhoHearsAgent](w.env) {
			w.heardElsewhere(&meshpb.AgentHeard{Agent: uint32(holder), Ago: int64(copies.TickEvery)})
		}
		w.standBy(seat, new(meshpb.StandBy))
		if silence := time.Duration(actortest.Take[*meshpb.Holder](w.env)[0].SilentFor); silence >= time.Second {
			t.Fatalf("the leader says that it has been silent for %v", silence)
		}
	})
}

func TestANewLeaderAsksTheOthersBeforeItCallsAHolderSilent(t *testing.T) {
	w := newWatched()
	w.leader = model.NodeOf(model.Journal, 2)
	w.pass(5*time.Second, nil)
	w.leader = firstJournal
	if w.standBy(seat, new(meshpb.StandBy)); len(actortest.Take[*meshpb.Holder](w.env)) > 0 {
		t.Error("it answered on its own word")
	}
	w.pass(2*copies.TickEvery, nil)
	if w.standBy(seat, new(meshpb.StandBy)); time.Duration(actortest.Take[*meshpb.Holder](w.env)[0].SilentFor) < 5*time.Second {
		t.Error("it hides a silence that nobody has denied")
	}
}

func TestASuccessorIsNotBlamedForTheSilenceBeforeItsStart(t *testing.T) {
	w := newWatched()
	w.handOver()
	w.pass(5*time.Second, nil)
	w.start(incarnation + 1)
	if w.pass(time.Second, nil); len(actortest.Take[*meshpb.Offer](w.env)) > 0 {
		t.Error("its lease was stopped before any follower had been asked")
	}
}

func TestADrainForASuccessorEndsWhenThatHasGone(t *testing.T) {
	w := newWatched()
	live := func() {
		w.watchSchedule(actor.Addr{Node: model.SourceNode(incarnation)}, w.seal.Epoch)
		for _, offer := range actortest.Take[*meshpb.Offer](w.env) {
			for in := range model.Inputs(offer.Inputs) {
				w.grid.Apply(in)
			}
		}
	}
	drains := func() bool { return w.grid.Agent(model.SourceNode(incarnation)).Drain != nil }
	ask := func() {
		w.standBy(seat, &meshpb.StandBy{Demands: incarnation})
		live()
	}
	ask()
	w.pass(5*time.Second, func() {
		if ask(); !drains() {
			t.Fatal("it does not drain for a successor that asks")
		}
	})
	if w.pass(2*time.Second, live); drains() {
		t.Error("it drains for nobody")
	}
	w.drain(time.Minute)
	if w.pass(5*time.Second, live); !drains() {
		t.Error("an operator's drain was called off")
	}
}

func TestAStandbyThatReachesOnlyAFollowerHearsThatTheDevicesAreFree(t *testing.T) {
	w := newWatched()
	w.leader = model.NodeOf(model.Journal, 2)
	answersIn := func(span time.Duration) []*meshpb.Holder {
		w.pass(span, func() { w.standBy(seat, new(meshpb.StandBy)) })
		return actortest.Take[*meshpb.Holder](w.env)
	}
	if len(answersIn(5*time.Second)) > 0 {
		t.Error("a follower spoke of a holder that it may not hear")
	}
	if w.handOver(); len(answersIn(time.Second)) > 0 {
		t.Error("a follower did not leave the first answer to the leader")
	}
	if answers := answersIn(2 * time.Second); len(answers) == 0 || !answers[0].Vacant {
		t.Errorf("a follower answered %v", answers)
	}
}

// The operator's drain has been called off, and the network then delivers a copy of it.
func TestALateCopyOfADrainUndoesNoResume(t *testing.T) {
	w, node := newWatched(), model.SourceNode(incarnation)
	ask := func(lasts time.Duration) *journalpb.AgentDrain {
		return &journalpb.AgentDrain{Incarnation: incarnation, Lasts: int64(lasts), Replaces: w.holdings().ByAgent[uint32(node)].Version}
	}
	want := func(drain *journalpb.AgentDrain, state reprisev1.Holding_State) {
		t.Helper()
		w.take(model.SourceOf(firstJournal, 0), &journalpb.Control{Kind: &journalpb.Control_AgentDrain{AgentDrain: drain}})
		if w.pass(copies.TickEvery, nil); w.grid.Agent(node).State != state {
			t.Fatalf("the agent is %v", w.grid.Agent(node).State)
		}
	}
	drain := ask(time.Minute)
	want(drain, reprisev1.Holding_STATE_DRAINING)
	resume := ask(0)
	want(resume, reprisev1.Holding_STATE_HOLDING)
	want(drain, reprisev1.Holding_STATE_HOLDING)
	overtaken := ask(time.Minute)
	want(ask(0), reprisev1.Holding_STATE_HOLDING)
	want(overtaken, reprisev1.Holding_STATE_HOLDING)
	want(ask(time.Minute), reprisev1.Holding_STATE_DRAINING)
	want(resume, reprisev1.Holding_STATE_DRAINING)
}
