package gridhost

import (
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/history"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/actortest"
)

func TestNothingThatTheGridDecidesLeavesItsHostUntilTheReplicaIsVouchedFor(t *testing.T) {
	replica := actor.Addr{Node: model.NodeOf(model.Journal, 1), Port: actor.LanePort(model.ControlLane)}
	agent := actor.Addr{Node: model.NodeOf(model.Agent, 1), Port: actor.PortMain}
	env := actortest.NewEnv(actor.Addr{Node: replica.Node, Port: actor.PortGrid})
	h := New(env, nil, new(history.Changes), false)
	turn := func(from actor.Addr, msg any) {
		h.Receive(from, msg)
		h.Flush()
	}
	turn(replica, &meshpb.FoundCheckpoint{Session: h.subscriber.Session()})
	seal := model.Seal{Epoch: 1, Time: 1e7, Lanes: 1, Semantics: model.Semantics}.Input(model.KindSeal)
	turn(replica, &meshpb.Feed{Session: h.subscriber.Session(), Attempt: last[*meshpb.Subscribe](t, env).Attempt, First: 1, Entries: [][]byte{seal.Append(nil)}})

	for _, vouched := range []bool{false, true} {
		check := func(what string, sent int) {
			if sent > 0 != vouched {
				t.Errorf("vouched for: %t; it sent %d %s", vouched, sent, what)
			}
		}
		turn(replica, lane.Leadership{Leader: replica.Node, Unvouched: !vouched})
		turn(replica, &meshpb.WatchMarkers{Lane: 1})
		check("markers", len(actortest.Take[*meshpb.Markers](env)))
		turn(replica, new(meshpb.WatchGrid))
		check("updates of jobs", len(actortest.Take[*meshpb.GridUpdate](env)))
		turn(agent, new(meshpb.WatchSchedule))
		check("schedules", len(actortest.Take[*meshpb.ScheduleUpdate](env)))
		h.pushSchedules([]*journalpb.Schedule{{Agent: uint32(agent.Node)}})
		check("changes of schedules", len(actortest.Take[*meshpb.ScheduleUpdate](env)))
	}
}
