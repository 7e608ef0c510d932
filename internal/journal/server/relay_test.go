package server

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/replies"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestNewRelayKeepsOutputsForListenersThatHaveYetToRenew(t *testing.T) {
	const address = 7
	most := earlyBytes / replies.Size(&meshpb.Output{})
	gateway := actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortGateway}
	for _, c := range []struct {
		renewsAfter time.Duration
		sent, want  int
	}{{earlyFor / 2, 3, 3}, {earlyFor / 2, 2 * most, most}, {2 * earlyFor, 3, 0}} {
		env, r := actortest.NewEnv(actor.Addr{}), newRelay(0)
		for range c.sent {
			r.forward([]*meshpb.Output{{Address: address}})
		}
		env.Clock = c.renewsAfter
		r.expire(env.Clock)
		for range 2 {
			r.listen(env, gateway, &meshpb.Listen{Addresses: []uint64{address}})
			r.flush(env)
		}
		got := 0
		for _, outputs := range actortest.Take[*meshpb.Outputs](env) {
			got += len(outputs.Outputs)
		}
		if got != c.want {
			t.Errorf("%+v: the listener got %d", c, got)
		}
	}
}

func TestASilentListenerGetsItsRepliesOrWordOfTheirLoss(t *testing.T) {
	const address = 7
	gateway := actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortGateway}
	for _, silence := range []time.Duration{listenLease / 2, 2 * listenLease} {
		env, r := actortest.NewEnv(actor.Addr{}), newRelay(0)
		var receiver replies.Receiver
		renew := func() bool {
			r.listen(env, gateway, &meshpb.Listen{Addresses: []uint64{address}})
			_, lost := receiver.Take(env, actortest.Take[*meshpb.Listening](env)[0].Probe)
			return lost
		}
		renew()
		env.Clock = silence
		r.expire(env.Clock)
		r.take(env, env.Self(), lane.Outputs{{Address: address}})
		r.flush(env) // and the link drops it
		lost := renew()
		for _, answer := range actortest.Take[*meshpb.OutputsTaken](env) {
			r.confirm(env, gateway, answer)
		}
		if came := len(actortest.Take[*meshpb.Outputs](env)) == 1; came == lost || lost != (silence > listenLease) {
			t.Errorf("after %v, came: %v, told of a loss: %v", silence, came, lost)
		}
	}
}

func TestAListenerThatFirstComesLateIsToldWhatItMissed(t *testing.T) {
	agent := actor.Addr{Node: model.NodeOf(model.Agent, 1)}
	gateway := actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortGateway}
	own, session, other := model.AgentAddress(agent.Node), model.SessionAddress(1<<40), model.SessionAddress(2<<40)
	env, r := actortest.NewEnv(actor.Addr{}), newRelay(0)
	r.forward([]*meshpb.Output{{Address: own}})
	r.expire(2 * earlyFor)
	r.forward([]*meshpb.Output{{Address: session}})

	r.listen(env, gateway, &meshpb.Listen{Addresses: []uint64{session, other}})
	if missed := actortest.Take[*meshpb.Listening](env)[0].Missed; len(missed) != 1 || missed[0] != session {
		t.Errorf("the gateway hears that %v missed replies", missed)
	}
	r.expire(10 * listenLease)
	var receiver replies.Receiver
	notices := 0
	for range 4 {
		r.listen(env, agent, &meshpb.Listen{Addresses: []uint64{own}})
		if _, lost := receiver.Take(env, actortest.Take[*meshpb.Listening](env)[0].Probe); lost {
			notices++
		}
	}
	if notices != 1 {
		t.Errorf("the agent is told %d times", notices)
	}
}

func TestACopyKeepsAReplyUntilItsListenerHasIt(t *testing.T) {
	agent := actor.Addr{Node: model.NodeOf(model.Agent, 1)}
	addresses := []uint64{model.AgentAddress(agent.Node)}
	env, r := actortest.NewEnv(actor.Addr{}), newRelay(0)
	r.listen(env, agent, &meshpb.Listen{Addresses: addresses})
	r.take(env, env.Self(), lane.Outputs{{Address: addresses[0]}})
	r.take(env, env.Self(), lane.Round{})
	r.flush(env)
	keeps := func() bool {
		env.Clock += time.Millisecond
		r.returnRounds(env)
		return len(actortest.Take[lane.Round](env)) == 0
	}
	before := keeps()
	r.listen(env, agent, &meshpb.Listen{Addresses: addresses})
	probe := actortest.Take[*meshpb.Listening](env)[0].Probe.Batch
	r.confirm(env, agent, &meshpb.OutputsTaken{Stream: probe.Stream, Taken: probe.Number, Probed: probe.Number})
	if after := keeps(); !before || after {
		t.Errorf("it keeps the reply before it is confirmed: %v, and after: %v", before, after)
	}
}

// A session listens at two nodes, and one of them reaches a relay that has just started before the other does.
func TestASessionsSecondListenerGetsItsRepliesOrWordOfTheirLoss(t *testing.T) {
	address := model.SessionAddress(1 << 40)
	listen := &meshpb.Listen{Addresses: []uint64{address}}
	first := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.PortGateway}
	second := actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortGateway}
	for renewsAfter, want := range map[time.Duration]int{earlyFor / 2: 2, 2 * earlyFor: 0} {
		env, r := actortest.NewEnv(actor.Addr{}), newRelay(0)
		r.forward([]*meshpb.Output{{Address: address, Number: 1}})
		r.listen(env, first, listen)
		r.forward([]*meshpb.Output{{Address: address, Number: 2}})
		r.listen(env, first, listen)
		actortest.Take[any](env)

		env.Clock = renewsAfter
		r.expire(env.Clock)
		r.listen(env, second, listen)
		got, told := 0, false
		for _, msg := range actortest.Take[any](env) {
			switch m := msg.(type) {
			case *meshpb.Outputs:
				got += len(m.Outputs)
			case *meshpb.Listening:
				told = len(m.Missed) > 0
			}
		}
		if got != want || told != (want == 0) {
			t.Errorf("after %v, it got %d of 2 replies, and was told of a loss: %t", renewsAfter, got, told)
		}
	}
}
