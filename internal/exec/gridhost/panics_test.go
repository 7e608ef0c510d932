package gridhost

import (
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestAPanicInTheGridIsNamedAndItsNodeGoesOn(t *testing.T) {
	replica := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(model.ControlLane)}
	seal := model.Seal{Epoch: 1, Time: 1e7, Lanes: 1, Semantics: model.Semantics}.Input(model.KindSeal)
	for _, inQuery := range []bool{false, true} {
		env := actortest.NewEnv(actor.Addr{Node: replica.Node, Port: actor.PortGrid})
		h := New(env, nil, new(history.Changes), true)
		turn := func(msg any) {
			h.Receive(replica, msg)
			h.Flush()
		}
		feed := func() {
			turn(&meshpb.Feed{Session: h.subscriber.Session(), Attempt: last[*meshpb.Subscribe](t, env).Attempt, First: 1, Entries: [][]byte{seal.Append(nil)}})
			turn(&meshpb.WatchMarkers{Lane: 1})
		}
		turn(lane.Leadership{Leader: replica.Node})
		turn(&meshpb.FoundCheckpoint{Session: h.subscriber.Session()})
		if inQuery {
			feed()
			turn(&meshpb.GridQuery{Query: &journalpb.Query{Kind: &journalpb.Query_RequestId{RequestId: "r"}}})
			actortest.Take[*meshpb.Markers](env)
			h.grid = nil // any use of it panics
			turn(lane.BarrierPassed{Token: 1, Index: 1})
		} else {
			h.grid = nil
			feed()
		}
		turn(tick{})
		if told := last[*meshpb.Trouble](t, env).Cause; env.Err != nil || !strings.Contains(told, "internal error") {
			t.Fatalf("it says %q, and its node fails with %v", told, env.Err)
		}
		if len(actortest.Take[*meshpb.Markers](env))+len(actortest.Take[*meshpb.GridAnswer](env)) > 0 {
			t.Fatal("it goes on from the state that panicked")
		}
		actortest.Take[*meshpb.FindCheckpoint](env)
		for range 20 {
			env.Clock += time.Second
			turn(tick{})
		}
		turn(&meshpb.FoundCheckpoint{Session: last[*meshpb.FindCheckpoint](t, env).Session})
		if feed(); last[*meshpb.Markers](t, env).First != 1 {
			t.Error("it does not decide again from its checkpoint")
		}
	}
}

func last[M any](t *testing.T, env *actortest.Env) M {
	t.Helper()
	sent := actortest.Take[M](env)
	if len(sent) == 0 {
		t.Fatalf("no %T was sent", *new(M))
	}
	return sent[len(sent)-1]
}
