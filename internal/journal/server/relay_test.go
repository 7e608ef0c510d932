package server

import (
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestNewRelayKeepsOutputsForListenersThatHaveYetToRenew(t *testing.T) {
	const address, most = 7, earlyBytes / outputOverhead
	gateway := actor.Addr{Node: model.NodeOf(model.Journal, 2), Port: actor.PortGateway}
	for _, c := range []struct {
		renewsAfter time.Duration
		sent, want  int
	}{{earlyFor / 2, 3, 3}, {earlyFor / 2, 2 * most, most}, {2 * earlyFor, 3, 0}} {
		env, r := actortest.NewEnv(actor.Addr{}), newRelay(0)
		for range c.sent {
			r.forward(&meshpb.Outputs{Outputs: []*meshpb.Output{{Address: address}}})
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
