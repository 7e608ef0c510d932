package server

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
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
			r.listen(env, gateway, []uint64{address})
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
			r.listen(env, gateway, []uint64{address})
			_, lost := receiver.Take(env, actortest.Take[*meshpb.Listening](env)[0].Probe)
			return lost
		}
		renew()
		env.Clock = silence
		r.expire(env.Clock)
		r.take(env, &meshpb.Outputs{Outputs: []*meshpb.Output{{Address: address}}})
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
